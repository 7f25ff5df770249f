# What a rejoin costs the rejoiner and the voters

**Problem.** While ten replicas rejoined, p99 rose from 25 to 190–710 ms, and the rejoin took 1.2 to 1.7 s after a
pause on a throttled disk. With ten away, every commit needs all 21 others, so any stall of one of them is a stall of all.

Each figure is one run with 31 replicas and the standard load, unless stated.

## Finding the causes

A timeline in steps of 100 ms, with latency beside CPU time and disk writes, showed three parts on one machine:

| After the start of ten processes | Median latency | Busy with |
|---|---|---|
| 0 to 0.4 s | 41–55 ms | Loading their own snapshots. No message has been exchanged yet |
| 0.4 to 0.9 s | 110–210 ms | 1,200 TLS handshakes, serving and receiving; 27 of 32 cores |
| 0.9 to 1.1 s | 60–70 ms | The replayed blocks and fetched chunks, at 1.2 GB/s; 9 to 14 cores idle |

The first part is not the protocol's at all. To tell the rest apart, the same fault ran on 31 machines of 4 cores with
round trips of about 2 ms. The rise was still there, so it was partly ours.

## Changes

The first four were measured together, on separate machines. I did not separate their gains.

1. **One bulk response at a time.** Ten rejoiners used to occupy every thread of a server at once.
2. **The leader is asked last.**
3. **Encoding into a pooled buffer.** Growing a new one took 14% of a server's CPU time meanwhile.
4. **No burst of writes.** Chunks stay in the page cache until the rejoin is over, and are then written back at a
   checkpoint's pace. A large log write that nobody syncs is written back at once.

| Separate machines, ten away for 12 s | p99 before the fault | p99 in the 2 to 3 s of the rejoin | Worst rejoin |
|---|---|---|---|
| Restart, old | 65 ms | 131 ms, 2.0× | 1.24 s |
| Restart, new | 55 ms | 72 ms, 1.3× | 1.53 s |
| Pause, old | 61 ms | 109 ms, 1.8× | 0.96 s |
| Pause, new | 39 ms | 56 ms, 1.4× | 1.01 s |

On one machine they changed little: p99 233 and 207 ms before, 215 and 189 ms after.

5. **A long replay stores nothing.** The last 0.3 s of a rejoin was ten replicas writing 45 MB each before their first
   vote. Backfill now fetches those blocks again, at its own pace. Ten paused replicas rejoined in 0.48–0.59 s instead of
   0.69–0.98 s, and their history was complete after 2.3 s instead of 1.2.

   My first version skipped only after a snapshot, and gained nothing in that test: after a pause of 10 s no newer
   checkpoint is certified yet, so the longest replays have no snapshot before them.

   Keeping the blocks in memory and writing them later would save the second fetch, but costs 45 MB when memory is
   at its highest. Not built.

With all changes, including the clients' hedging and a faster ledger, old and new alternately on separate machines:

| Ten replicas | p99 during the rejoin / before the fault, ms | Worst rejoin, s |
|---|---|---|
| Restart, old | 156 / 42, 121 / 38, 106 / 43 | 1.47, 1.41, 1.76 |
| Restart, new | 51 / 43, 45 / 27, 48 / 46 | 1.35, 1.43, 1.54 |
| Pause, old | 95 / 47, 92 / 30, 96 / 37 | 1.22, 1.06, 1.08 |
| Pause, new | 62 / 55, 48 / 33, 41 / 52 | 0.74, 0.65, 0.57 |

Two earlier rounds lost their latency output. Their worst rejoins were 1.87 and 1.49 s (old) against 2.10 and 1.63 s (new)
after a restart, and 1.21 and 1.57 s against 0.74 and 0.68 s after a pause. So restarts did not become faster.

### Why a skipped block is not lost

**My first argument was wrong.** It said that no replica prepares more than 2 × 64 blocks above its tip, so that a correct one
had committed a block before anyone could skip it. With the distance lowered to 4, 11 of 137 simulator seeds lost history, and I
added a second guard: a replica never skips a block that it has stored for a vote. Then 8,628 seeds passed at that distance,
2,141 of them with skipped blocks, and a million at the real one lost nothing.

A later review still found a loss with one failed disk of four. The window starts at a view's anchor, so a chain can be
prepared over many views without a commit. Its leader commits it at once, and a rejoiner skips it and signs checkpoints above it.
The followers install that snapshot, which drops their uncommitted copies. Only the leader then has the blocks. Balances
survive the loss of its disk, but those payments are in no history. `TestSkippedBlocksSurviveTheLossOfOneDisk` is that schedule.

**The rule now.** A replica takes no checkpoint while it lacks a skipped block above the certified one. The replicas that
prepared a block keep it unless they install a snapshot, and the first certificate that covers the block has only correct
signers that hold it. That is what held before any block was skipped, and it does not depend on the distance.

Skipping only below the certified checkpoint would be simpler, but the long replays lie above it.

## Tried without gain

| Idea | p99 on one machine |
|---|---|
| Rejoiners in the idle scheduling class, as a bound on what priorities could gain | 127 ms, and a rejoin of 2.6 s |
| A scheduler group for each replica (`setsid`) | 250 ms |

Execution traces of the leader and of one follower showed no long pause in either: garbage collection stopped them
for under 0.3 ms at a time. What remains on one machine is about 12 CPU seconds of work in half a second, on the cores that
the voters use. Spreading it out would lengthen the rejoin, which ranks higher.

## A laggard at the peak

**Problem.** At twice the peak on tmpfs, one run saved 86% of the peak, and one replica reached 670 MB. I suspected the
halving of admission. Overload alone did not repeat it (750,000/s for 12 s), but pausing one replica for 1.5 s did.

| Observation | Cause | Change |
|---|---|---|
| The laggard stayed 1.2 to 1.9 million instructions behind for 6 s, even at half the load | Servers charged it a whole block of 2 MB for each part of 1 MB, so each response waited for budget, and was hedged | Bytes that are read but not sent count a third |
| Its only checkpoint was up to 7 s, or 560 MB, old | A busy leader defers checkpoints | Not while a peer is far behind |
| Nothing happened until it had stopped voting for 1.5 s, and then admission was halved | The rule had one step | Admission falls from the moment that a peer lags by 32 blocks, by a sixth a second |
| A rejoiner limited its own admission at the standard load | It took its replay for the cluster's rate | Only batches that it held count |
| 505 MB, of which 79 MB was the log's write buffer and 170 MB was free but fragmented | The buffer grew to 24 MB, was dropped, and grew again | It is written at 2 MB: 461 MB |

With only the third change, the run saved 553,000/s and the replica had not caught up after 6.5 s.
With the first four it saved 676,000/s and the replica was back in 4.0 s; with all, and a faster ledger, 773,000/s
and 3.0 s.

On separate machines at their peak of 700,000/s, a replica paused for 3 s took 5.8 s before and 5.7 s after the first four
changes, and ten restarted ones 6.4 to 8.3 s.
