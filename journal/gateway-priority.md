# Backlogs, and the replica's priority over its gateway

All runs are single ones on four CPUs of a busy AMD EPYC virtual machine, with data on tmpfs. Equal builds differed by a fifth.

## A backlog of batches (H1014)

A gateway on two CPUs had 6.6 million payments waiting, in batches of 1,000 from callers that retry. That is three times the backlog of H1014. Four replicas shared one CPU, and the callers had one.

| Version | Saved a second, mean of 60 s | 504s |
|---|---|---|
| A batch is decoded only while half of its timeout is left | 60,000 | Up to 44 a second |
| It also reserves its declared size before it is read | 122,000 | None |

The budget of received bytes was charged as bytes arrived, in one queue. With thousands of uploads, each got one part and then timed out behind the first parts of the others.
Discarding a refused body was also charged, and never released. Now a backlog waits in the sockets. An upload below 4 MiB/s falls back to holding what it has sent, so a stalled one still blocks nobody.
Only one request of each token waits in the budget's queue, so that one caller's backlog does not push another's batches into their timeout.

## Votes

Replica 0 and its gateway had two CPUs. One other replica was down, so each quorum needed replica 0. Another member's 100 payments a second took 3 ms at p50 on the idle cluster.
The gateway was then offered 200,000 to 300,000 payments a second in batches of 100.

| Option | The other member's p50 / p99, ms |
|---|---|
| Nothing | 115 / 284 |
| One batch is decoded at a time | 88 / 212 |
| The same, with `GOMAXPROCS=6` | 13 / 68 |
| **An idle gate before the decoding** | 17 / 86 |

**Wrong guess:** that a bound on concurrent decoding would be enough. The later stages keep every processor busy, and Go then polls the network only every 10 ms, for each message of the protocol.
More threads than CPUs leave the choice to the kernel, but other code sizes itself by `GOMAXPROCS`, and a CPU quota would throttle the whole process.

The gate makes a batch wait for a pipe, which only that same poll can report. New work then starts when the run queues are empty. The poller and payment streams pass it too while they have a backlog,
which had no measurable effect: each is one goroutine, and the other member's p50 was 10 to 28 ms beside them with and without it. What remains is the execution of larger blocks and the garbage collector.

## The collector

With that backlog, the garbage collector took 43% of the gateway's CPU time: it scanned 6,400 stacks and every decoded payment for each 90 MB allocated.
A headroom of 16 times the stacks, together with fewer copies of a large body, brought that to 27%. A batch now also drops its decoded payments once it has its rows, and reuses their memory.
A headroom by the allocation rate was not built, because it would add to the memory of every replica that catches up.
