# Single payments in groups

**Problem.** One HTTP request for each payment cost a gateway 145 to 217 µs, against a floor of 35: one read, one write and the cost of a payment in a batch.
The rest was a goroutine, contexts, timers and thread wake-ups for each request.

| Option | Result |
|---|---|
| Lean `net/http` | 113 µs in an earlier study's stub; not built |
| fasthttp's server | 85 to 91 µs in that stub, because it keeps the wake-ups; not built |
| `net/http` with reads released once a tick | Not measured. `net/http` alone took 33 µs in that study's profile |
| **fasthttp's header codecs under a poller** | Chosen |

`net/http` still accepts every connection and serves every route. After a single payment, or two consecutive ones on a connection that it has returned, the poller takes the connection, with its TLS state, out of the runtime's
network poller. It reads all its connections just before the gateway signs. Requests with equal tokens and parameters share one authorization and one submission. Any other input
returns the connection to `net/http`. An invalid, stale or contended payment runs the ordinary endpoint on a goroutine of its own. A standby forwards a group as one batch, and after any response but the outcomes, each request by itself. Callers without keep-alive gain nothing.

**Measurement.** Four replicas and `bench --gateways --rate 8000 --request-size 1` shared four cores, with plain HTTP and tmpfs. The cost is the CPU time of the gateway's process minus a follower's.
In one run each, v0.4.0 had 145 µs and a p99 of 22 ms, and this version 67 µs and 11 ms. That includes the faster dispatcher and indexes; the poller's gain by itself was not measured.
In the profile, the poller takes 10 µs and the groups 28, of which 11 are the write.

**Where the time goes now.** `suite --parts gateway-cost,gateway-stream --replicas 4 --rate 30000 --time-scale 0.6` alternated with v0.4.0 three times on four shared CPUs. This version also encrypts each reference.

| µs of a gateway's CPU time | This version | v0.4.0 | Target | Roofline |
|---|---|---|---|---|
| A single payment | 55, 63, 66 | 108, 139, 118 | 60 | 35 |
| A streamed payment | 19.5, 19.7, 20.2 | None | 25 | 4 |
| A payment in a batch of 100 | 13.5, 22.2, 19.9 | 24.6, 16.9, 23.2 | 10 | 4 |
| A repeat in such a batch | 24, 35, 28 | 120, 103, 118 | 15 | |

A batch misses its target with a flat profile. At 80,000 a second, decoding and validating take 2.8 µs, the envelope 2.2, the outbox's lookup 1.1, its commit 2.2 and the merges of both indexes 0.9.
The incoming and statement indexes take 1.7, signing and sending 0.9, the response with its write 1.1, and the collector 0.8. Each instruction is still decoded four times, for about 1 µs in all; one decoded form for all stages was not built.
A repeat spends 13 µs in the outbox, which reads and authenticates blocks of 4 KiB for the key's bucket and again for its record. Smaller buckets need another index format.

**JSON by itself** (`BenchmarkCodec`, one run). Encoding an outcome fell from 1.35 to 0.24 µs. Decoding a payment fell only from 1.04 to 0.97 µs, although a prototype without reflection had 0.5 to 0.7.
The benchmark's rows are equal, which favors the string cache of json/v2.

**Wrong guess.** The first version adopted only connections without buffered input. A caller that sends its next request at once often has some, and so stayed with `net/http`.

**H1016.** A batch held its budget until its caller had read the response. The response is now written afterwards, and beyond 128 MiB of unread responses the oldest write is aborted.
