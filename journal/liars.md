# Liars as processes

**Problem.** Every behavior passed in the simulator. As processes, with 31 replicas, ten liars and the standard
load on 32 shared cores, no run broke a promise, but floods raised p99 to as much as 48 s and caused view changes.

Latencies are p50 / p99 in ms. Each is one run. A quiet machine gave about 17 / 25 without faults; a figure in
brackets is the run's own quiet phase when other work disturbed it.

## What failed, and each change by itself

| Scenario | Change | Result | View changes |
|---|---|---|---|
| Fetch flood | None: 384 MiB/s for all peers, indefinitely | 42,000 / 48,000 | 36 |
| | A sustained budget, with a burst of one rejoin | 75 / 161 | 2 |
| | Serve nothing to a peer that overflows its queue | 29 / 48 | 0 |
| Batch flood | None | 7,500 / 11,400 | 14 |
| | Read slowly after an eviction | 713 / 3,600 and 2,600 / 9,900 | 8 and 16 |
| | Instead, read slowly when the lane commits less than it receives; do not report an overflowing lane | 57 / 209 (29 / 49) and 74 / 158 (54 / 108) | 1 and 1 |
| | Fetch at once, and one more timeout for overdue batches while busy | 25 / 40 (30 / 68); p99 537 in the first 3 s | 0 |
| Conflicting batches | With the first sustained budget | 210 / 508 (22 / 32) | 0 |
| | Serve new blocks at the commit rate; fetch at once what can no longer arrive | 52 / 81 (28 / 44) | 0 |
| Client flood, 1 million instructions/s | None | 373 / 2,556 | 0 |
| | Admit other members while one is deferred | 561 / 5,374 and 356 / 3,178 | 6 and 2 |
| | One more timeout while busy, and unrelated changes | 78 / 166 (23 / 36) | 0 |

The client flood is not settled. In one bad run the disk fell from 2 GB/s to 0.43 GB/s, so the last row may
owe as much to the disk as to the change. The admission change has a unit test but no measured gain.

## Wrong guesses

- **The batch flood overflows lanes.** It did so about twice a second per replica. By the code, the liar's own node
  starts a higher incarnation, which makes the flood obsolete: read, hashed and dropped at full speed. Charging
  obsolete batches at a fixed rate could trap a correct but late link for good, so commits repay the debt.
- **One sustained budget is enough.** It throttled the leader, the only holder of half-sent batches: p50 rose from
  25 to 99 ms once the burst was spent.
- **A cluster starts in view 1.** It can start in view 2, so liars led before the measured phase. The leader
  scenarios now cut off replicas 1 and 2 first.
- **Liars may begin while two replicas are still cut off.** That leaves 19 correct voters, and the view change that
  followed was right. The scenarios now heal first, and the two stale replicas are needed for the quorum at once.

## The other scenarios

| Scenario | Result |
|---|---|
| Sync storm, three runs | 11,200 announcements a second at every replica; no view change and no transfer from it. p99 1.42, 1.56 and 1.81 times the quiet phase, all on disturbed machines, and up to 2.43 later in a run. The replica cut off for 20 s rejoined in 0.33, 0.61 and 1.14 s. Memory grew by 0.2 to 2.4 MB a replica in 20 s |
| One censor; ten in a row | Slowest request 0.74 and 0.76 s; 7.2 s |
| One slow leader; ten in a row | Replaced, p99 0.69 s; each replaced, slowest request 7.0 s |
| Ten mute leaders | Commit gap 5.7 s |
| Equivocation, split NEW-VIEWs, invalid proposals | Commit gap 0.16, 0.80 and 0.58 s; the exported evidence verified |
| Ten correct replicas excluded | 18 / 33 |
| Corrupt, trickling and stalled servers | Rejoin by snapshot in 0.54, 0.43 and 0.68 s; backfill of 20 s in 3.0 to 3.7 s |
| False replies; forged certificates; forged requests | p99 1.01, 1.38 and 1.26 times the quiet phase |
| Withheld votes; withheld batches | 1.54 times; 1.06 and 1.93 times |
| Clients that never read; invalid clients | 1.33 times; 2.25 and 2.67 times, with 60 of them in the load generator's process |

No correct replica exceeded 435 MB.

## Misses of the 1.5 times target after those changes

- **Half-sent batches, 6 to 9 times.** The batch waits until it is overdue, which is just inside the client's
  250 ms timeout. An origin could as well sleep, so only a client that compares origins can cure it.
- **Empty batches at 1,000 a second from nine origins: 150 / 424 and 119 / 1,012.** They are valid and are ordered. Forbidding
  empty ones would only make the liar add a replayed request.
- **The fetch flood and conflicting batches, 1.9 times.** Liars share the cores with the correct replicas, which were
  nearly all in use under the fetch flood.

## The second round

p99 while the liars act, against the run's quiet phase, in ms. Each is one run. The runs after a change used a short
copy of the scenario, without the two replicas that are cut off. Other work raised the quiet phases of the later
runs on one machine, which flatters their ratios. Separate machines had 4 cores each.

| Liars | Change | One machine | Separate machines, slowest request in each 0.3 s |
|---|---|---|---|
| Nine send 1,000 empty batches a second | None | 356 / 21 | 75–960, against 65 |
| | Read light batches at 1.25 times a correct origin's rate, with 8 s saved up | 795 / 30 | 100–140, against 53 |
| | Save up 2 s, and treat the lane as overflowing meanwhile | 49 / 36 | 61–85, against 70 |
| Conflicting batches | None | 64 / 36 | 99–122, against 57 |
| | Propose such a lane only when overdue; clients [hedge](client-failover.md) | 34 / 33 | 58–120, against 65 |
| False votes and mutated messages | None | 71 / 29 | 200–1,000 for 5 s, against 74 |
| | Clients hedge | 35 / 34 | 53–87, against 66 |
| Fetch flood | None | 85 / 38 | |
| | Serve [one bulk response at a time](rejoin-cost.md) | 53 / 39 | 61–87, against 57 |

**Wrong guess: reading slowly is enough.** It made things worse on one machine. The leader and the followers then stood at
different positions of each liar's lane, so every block made someone fetch. The lane has to stay out of the blocks as well.

**Why acknowledgments did not help against conflicting batches.** They name positions, not digests, so a quorum
acknowledged three different batches. A correct replica that fetches a position which it has acknowledged shows that,
and f+1 such fetches include a correct one. Digests in acknowledgments would have cost 32 bytes a lane and a wire change.

A correct origin could itself exceed the new limit, by resending thousands of small batches after a long view change. It
now stops sealing small batches once a quarter of what it may save up is unordered.

Every lie still has an onset: p99 was 383 ms in the first 3 s of the empty batches, and 87 ms with conflicting ones.
