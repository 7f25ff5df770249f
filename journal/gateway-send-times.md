# A gateway's waits for single payments

**Problem.** On 31 machines with round trips of 20 ms, "gateway and replies" took 24 to 31 ms of a single payment, against 10 for the hop of the replies.
The question for the real cluster was which stage holds that time, and whether more subscribed replicas would shorten it.

## The trace

A temporary build logged each stage of each request, and each replica's reply, at 40,000 payments a second. The figures are of 30 gateways in one run without a fault, with a block every 19 ms.

| Stage | Mean | p99 |
|---|---|---|
| Wait for the poller's read, by arithmetic | 9.5 | 19 |
| Outbox lookup and envelope | 0.4 | 2.5 |
| Wait for the dispatcher | 2.6 | 17.7 |
| Sync of the audit log | 3.4 | 13.6 |
| From the first reply, which is usually the own replica's, to the eleventh | 10.5 | 16.5 |
| Commit to the outbox | 0.4 | 2.8 |

**Wrong guess: two syncs in series.** The outbox is written after the result and synced in the background, so the audit log has the only sync on the path.

**Wrong guess: the eleventh reply of 14 is much later than that of 31.** With all subscribed, the same stage took 9.7 ms, and 11.1 against 10.9 with ten replicas down. The 14 stay.

## One send for each batch

| Cause of further work | Change |
|---|---|
| From its read time until the sync had ended, the poller ticked every millisecond. Each tick made a group, with two goroutines | It reads for the next batch that it has not served |
| A sync that ended early, or a batch time that the origin then corrected, was followed by a second sync and signature for the same batch | A write serves all batch times up to halfway to the next |
| A stall ends the origin's regular schedule, and a session then sent every 3 ms. The gateways made up to 3,800 requests a second in place of 1,700 | Without a schedule the interval is an eighth of the oldest request's age, up to 25 ms. The first version also held large requests, which a simulation noticed; 16 KiB now leave at once |
| The session waited at most 25 ms, although a leader may choose 62 | The member's own replica may ask for 64 |

Four replicas on four cores had round trips of 20 ms, a block every 14 ms and a sleep of 3 ms in the audit log's write. One follower's gateway got 550 payments a second.
The builds differ in the first row and in the first half of the second, and alternated.

| | Before | After |
|---|---|---|
| Signed requests in 8 s, for 560 batches | 829, 816, 785 | 560, 568, 561 |
| p50 / p99, ms | 75 / 91, 74 / 91, 76 / 92 | 75 / 87, 75 / 86, 76 / 87 |
| Cores of the paying process, minus those of another follower | 0.23, 0.20, 0.24 | 0.14, 0.13, 0.16 |
| The same with syncs of 18 ms: p50 / p99 | 90 / 118, 89 / 123, 87 / 119 | 91 / 129, 90 / 120, 89 / 131 |
| The same: cores | 0.27, 0.28, 0.23 | 0.21, 0.13, 0.13 |

So a disk that is slower than the interval pays 1 to 2 ms at the median for the saved ticks. At 11,600 a second, where the poller reads for every 48 requests, nothing changed.
On the real cluster, the variants took turns each second for 39 s:

| Variant | Mean / p99, ms |
|---|---|
| As built, in two of the five turns | 107.7 / 168, 105.9 / 160 |
| The poller's old ticks | 109.0 / 176 |
| Everything 1.5 ms later / 2 ms earlier | 108.2 / 167, 106.7 / 165 |

The lead is on a flat optimum: what a later start saves, the missed batches take back.

## The expected duration of the sync

The lead was the mean time of the log's writes. It left out the wait for a decision's sync, which shares the log, and one stalled sync moved it for many batches. It is now the median of the dispatcher's own last 15 waits.
With syncs of 5 ms and 2,000 instant payments a second on the four replicas, p50 / p99 went from 165 / 200, 166 / 204 and 166 / 203 ms to 165 / 197, 163 / 197 and 165 / 198.
Without decisions, five pairs had a p50 of 75 to 78 ms before and 76 to 81 after.

## One unknown creditor

A valid IBAN under a bank code that the gateway does not know may be a customer behind a new mapping, so it needs an ordered read and a query. The whole group waited for them.
The standard load has one such payment in about 8,000, and a group has up to 48, which was enough to decide the busiest firm's p99.
Those payments now form a second group. At 11,600 a second the p99 fell from 161, 166 and 166 ms to 122, 91 and 104.
Sending each of them alone would have been simpler, but a firm whose creditors all need a query would have made 48 times as many.

## Not built, or reverted

- **One large stack frame at the start of a group's goroutines.** Growing their stacks fell from 0.011 to 0.005 cores in the profile, which the process's total did not show.
- **A prewritten journal for the audit log.** On the development machine an appending sync took 0.45 to 0.51 ms, and one into a prewritten file 0.52 to 0.57. That misled me: on the 31 machines [the replica's log](log-sync-cost.md) later had 2.4 against 1.05.
  Operators copy and follow the audit files, so those cannot be padded. It needs a second file, and a repair from it at each start.
- **Ordering during the audit log's sync.** A request that has left may settle, so the line must come first.
- **A poller that wakes the dispatcher,** in place of two timers 2 ms apart. By the trace it would save about 1.5 ms, and it needs a count of the groups in progress.

## What remains

A gateway with 500 payments a second takes about 0.17 of its process's 0.87 cores, with a flat profile: groups and responses 0.044, audit log and sending 0.026, answering queries 0.022, reading replies 0.020,
lookup and envelope 0.018, the poller 0.016, admission 0.010, sending replies 0.009 and the outbox 0.008.

A gateway that pays and receives 6,000 instant payments a second takes about 125 µs for each pair, in one local run. The write of the response takes 14 of them and the encryption 2, and the collector is 6% of the process.
