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

On a quiet machine, with two cores each for the gateway, the replicas and the callers, the result drained H1014's backlog at 228,000 payments a second, and three times that at 213,000.
The same callers with 50 requests in flight reached 247,000, so those are 92 and 86%. Before this section's changes, they were 86 and 63%. What remains is the discarding of refused bodies, and the stacks.

## Handshakes (H1017)

At 11,600 single payments a second from a pool of up to 15,000 connections, with a limit of 13,800, plain HTTP recovered from a restart in 11 s. With TLS the same load collapsed in its first second, without any outage.
The pool replaced each connection that the gateway closed, 5,400 a second, and the handshakes took seven of the callers' eight cores.

The table has smaller runs of `BenchmarkRecoveryFromAnOutage`, with TLS, an outage of 3 s, 8,192 open files, and two CPUs each for the replicas and the callers.

| Accepting a TLS connection | Recovery of a pool of 7,000 at 4,500 a second | Lasting p99 of 9,000 callers with a connection each, at 3,000 a second |
|---|---|---|
| At once | 18 s | 1 to 3 s |
| After the idle gate | 7 s | 1 to 2 s |
| The same, and at most 500 surplus connections a second | 4 s | 10 s |
| **The same with 1,500** | 4 s | 2 to 3 s |

The last column needs a handshake for half of its payments, and only a higher limit helps it (H2040; `TestSurplusHandshakesKeepUpWithThreeThousandPaymentsASecond` is expected to fail). With 500, a pool of 15,000 at 6,000 a second recovered in 3 s in place of 10.

## The start after an outage

While a process is down, its firm's callers retry, in one test on 12,000 connections. The restarted gateway accepted all of them at once. Their 24,000 goroutines took the processors from the replica, which was still loading
its state, and ten restarts on 31 machines rejoined in 2.8 / 6.2 / 7.9 s (half / 90% / last). A connection that waits in the kernel costs nothing, and its caller does not dial again.

| Option, with four replicas and 3 million accounts on four cores, one run each | Rejoin, s |
|---|---|
| A pool of 64 connections, for comparison | 0.54 |
| Accept at once | 1.33 |
| The idle gate before each accept | 1.18 |
| 500 a second until the replica has caught up | 0.70 |

On the 31 machines, 500 a second until the replica had caught up and the gateway paid gave 1.2 / 3.0 / 4.9 s. The last ones had caught up by their own log, and fell behind again when the remaining connections arrived.
So 2,000 a second follow until the backlog has ended. A limit for a fixed time would also have slowed a pool that grows after a start without an outage.

Builds with and without both limits then alternated on the 31 machines:

| Rejoin of ten, s (half / 90% / last) | First pair | Second pair |
|---|---|---|
| Accept at once | 1.6 / 6.8 / 8.5 | 1.6 / 6.2 / 8.0 |
| With the limits | 1.9 / 4.2 / 4.3 | 0.9 / 1.5 / 1.6 |

With pools for 0.4 s of load, the same build rejoined in 0.66 / 0.95 / 0.97 s. The callers share the replica's machine in this test, and their own dials and backlog remain.
The other firms' p99 while the ten were down was 519 and 664 ms with the limits, and 182 and 194 without. The delay was the busiest firm's, whose process had not restarted and should have left its limit by then, as one does in a local test.
In the first of those runs its replica refused 266 requests and accepted a third fewer, so the session was [elsewhere](client-false-timeouts.md) for some seconds. The second has no such sign, and no trace, so its cause is not established.

## The other members' wait during that start

One run on 31 machines gave the other firms a p99 of 1,178 ms after the restart, against 311 ms with v0.5.0. Its last rejoin was faster, 4.5 s against 6.2 s. Smaller runs on three CPUs of a busy machine, without network delay, looked for a regression.
The restarted replicas were down for 12 to 14 s, and their callers retried on up to 12,000 connections each. Each figure is another member's highest p99 of one second after the restart, in ms, for one run. The builds alternated.

| Setup | Now | v0.5.0 |
|---|---|---|
| Two of seven restart, and share one CPU with their callers | 81, 92, 78 | 104, 79, 83 |
| The same: until the first of the two has caught up, s | 3.8, 2.3, 2.8 | 7.3, 8.0, 9.6 |
| They and their callers have two CPUs, and the other five have one | 434, 235 | 219, 248 |
| One of four restarts, and shares one CPU with its callers. Another is paused 2.5 s later, so each quorum needs the first | 974, 664 | 1,014, 1,307 |
| The same with the pause after 1.5 s, and the other replicas on one CPU | 152, 958, 260 | |
| The same with the callers on a CPU of their own | 89, 87, 49 | |

A wait of about a second appeared only while a quorum needed a replica that shared its CPU with its callers, and then with both builds. With the callers on another CPU it was gone, although the gateway took the same backlog, and the
rejoin took 0.3 to 0.4 s in place of 1.1 to 1.6 s. Other tests shared the CPUs during the run that gave 260. No code was changed.

**Not shown:** that a quorum needed the restarted replicas in the run on 31 machines. It would have if one of the other 21 was stalled, as some were by steal time. That run has no trace, and was not repeated.
