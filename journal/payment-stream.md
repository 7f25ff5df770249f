# The payment stream

A single HTTP payment cost its gateway 178 µs in v0.4.0, and one in a batch 27 µs, against a roofline of 4. The stream should give single payments the cost of a batch.

## Design

The first and third choices below were later replaced: see [H3205](bugs/h3205-stream-lines-as-batches.md).

The gateway submits the lines of each 2 ms through the code of a batch. The next group starts once the previous one is queued and can no longer be withdrawn,
so several are in flight and execute in order. That holds only within one term's queue. After a takeover, for returns and at a standby, a group waits for the outcomes of its predecessor.

| Question | Chosen | Rejected, and not built |
|---|---|---|
| One invalid or stale line refuses its batch | Submit the halves, recursively, which also works through a standby | A second submission path with errors for each row |
| A standby authenticates whole bodies | It forwards each group as an ordinary batch. An ordered stream then has one group of up to 2,048 lines in flight | Authenticated frames: a second protocol between gateways |
| A retry of a file must repeat its refusals | `order=strict` ends the stream before a row that might be refused, and `submit` sends that part as a batch | A pin for a whole stream: the marks of v0.4.0 are numbered by row of one batch |
| Old gateways and proxies | Clients open the stream in the background, send nothing before its header arrives, and use it only for a first attempt | A resumption protocol, which the duplicate check makes needless |

## nginx 1.22.1

| Setting and body | Result |
|---|---|
| Default, 50,000 lines (under 16 MiB) | All settled. The gateway reads such a body in full before it responds |
| Default, 150,000 lines | nginx stopped sending after 23,295 lines, once the response had begun. The gateway ended the stream 5 s later, with an error line |
| `grpc_pass` with `postpone_output 0` | Full duplex, with and without TLS. Without that directive, nginx held the response's header back |
| `proxy_request_buffering off`, 150,000 lines | Full duplex worked for 26,604 lines, and then stalled until the caller gave up after 9 s |

`grpc_pass` needs HTTP/2 at the gateway. Offering that to every caller would take Go's and curl's single payments away from the poller, and other routes reset their TCP connection to report a
truncation. So TLS prefers HTTP/1.1, which nginx's `grpc_pass` does not offer, and only the stream accepts HTTP/2.

An early header does not prove that a proxy is full duplex. The clients also need a timeout on progress, after which they open no stream for a minute.

## Measurements

Four replicas with 100,000 accounts and curl shared 4 cores of a busy AMD EPYC machine, with data on tmpfs and TLS. Each run sent 300,000 new dated payments with UUIDs on one stream, and all settled.
The cost is the CPU time of the gateway's replica minus that of a follower. These runs used the JSON library for every line.

| Run | Payments a second | µs a payment |
|---|---|---|
| 1 | 133,600 | 12.2 |
| 2 | 113,800 | 12.8 |
| 3 | 145,000 | 11.3 |

The member received no payments, so the cost excludes the incoming index, which the 27 µs include. `submit` sent 150,000 rows at 58,000 to 84,000 a second on the same cores.
Its gain over single batches, the stream through a standby, and the cost of a caller that writes each line by itself have not been measured.
