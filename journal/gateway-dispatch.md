# The dispatcher's cost and limits

## Problem

A payment in a batch cost its gateway several times the estimated roofline of 4 µs. Each had its own operation, channel and reservation on
the heap, and each single payment its own goroutine and read of the outbox. One goroutine both sent requests and committed their results.
At most 32 requests were in flight, and their interval grew with the latency, up to 25 ms.

## Design

- `SubmitEach` checks the single payments of one tick with one read. A row that is stale, refused or contended leaves the group and takes
  `Submit`, so the rules for those cases exist once.
- A group allocates its operations in one array. An operation gets a channel only when a request waits for it.
- A second goroutine commits results. An operation stays in flight until its record is in the outbox, so a contended one cannot miss it.
- The limit in flight is 64,000 payments or 256 requests. The session says when a partly filled request is due.

A fixed limit of 128 requests was a wrong guess: during an outage, every retried lookup was signed, which `TestRetriesDoNotLengthenTheBacklog`
found. The limit is now 32 while the cluster does not reply.

## Results

Four replicas and a closed loop of 64 callers shared four cores of a busy machine, on tmpfs, with dated payments in batches of 100 between two
accounts. The cost is the CPU time of the gateway's replica minus that of another. Each figure is one run, of 300,000 payments for the first
build and 900,000 for the second. The second build includes the faster record store, to which the gain of repeats belongs. The changes above were not timed one by one.

| Build | New payment, µs | Repeat, µs | New payments a second |
|---|---|---|---|
| 3bf1c34b | 13.8 | 85.6 | 132,000 |
| f231c41c | 11.4 | 20.4 | 146,000 |

In the second build's profile, JSON and the response take 24%, validation and encoding 14%, the commit 11%, the lookup 7%, reservations 5% and sending 3%.
A repeat spends 60% in reads of the index and the record.

## Not built

`NewRow` still decodes what the handler has encoded, and a commit decodes it again for its keys. Each is under 3% of that profile.
