# What the simulator found

The simulator was written against the node's interface before the node existed, so its first run was also
the node's first run. Each bug below has a scripted test that fails without the fix.
Seed numbers are of the commit that found them; later changes give a seed another schedule.

## Bugs

| # | Found by | Problem | Fix | Test |
|---|---|---|---|---|
| 1 | Seed 2765, no liars | A probe response that arrived just after a recovery was compared with the durable counter, which lags one fsync. The replica gave up its votes again. With exactly a quorum left, the cluster stopped for good. | Compare with the counter in memory. | `TestLateProbeResponseDoesNotUndoARecovery` |
| 2 | Seed 1150, no liars | A peer echoed the clock of the replica's previous process, giving a round trip of 52 minutes. It was corrected within 100 ms, but a fetch deadline computed meanwhile kept it, and backfill stopped. Statuses buffered during a long pause do the same to a rejoin. | Ignore echoes from before the start. Let the estimate rise no faster than time passes. | `TestStatusesBufferedDuringAPauseDoNotDelayTheRejoin` |
| 3 | A scripted failover with a 100 ms limit | A new leader discarded acknowledgments that arrived before its own timeout certificate, so pending batches waited 125 ms until they were overdue. | Acknowledge again on NEW-VIEW. | `TestBatchPendingAtAFailoverIsAcknowledgedToTheNewLeader` |
| 4 | Reading the code, then a new liar | One origin could depose every correct leader. It gave the followers 400 batches and the leader one every 5 ms. Each run that the leader fetched began with a batch that it had meanwhile proposed, and was discarded whole. | Request what lies beyond the held run, even while there is something to propose; skip a known prefix. | `TestOriginCannotFrameACorrectLeader` |
| 5 | Reading the code, then a new liar | Batches of distinct incarnations stayed in a lane up to its weight limit, thousands of them, and the leader searched each on every event. | Keep four incarnations. | `TestLaneHoldsFewIncarnations` |
| 6 | Reading the code, then a script | A follower fetched the batches of every proposal in the window before it checked any weight: 150 MB within a second in the test, with no bound short of 64 overweight blocks. | Stop the fetch target at the limit on uncommitted weight. | `TestLeaderCannotMakeAFollowerFetchWithoutLimit` |
| 7 | Arithmetic | The leader asked one reporter of an overdue lane per tick. A timeout is 25 ticks, so from about 75 replicas f false reporters outlast it. | One more request per tick for every 32 replicas, and one to every peer that has just supplied. | `TestFalseReportersCannotFrameACorrectLeader` |
| 8 | Reading the code, then a script | Full blocks took one batch per lane in turn, but followers of a busy cluster expect 64 KiB per lane and timeout. One lane of large batches and one of small ones deposed a correct leader; an overload with uneven lanes could do the same without liars. | A lane's turn lasts for 64 KiB, across blocks. | `TestLargeBatchesDoNotStarveALaneOfSmallOnes` |
| 9 | Seed 314488 | A minute of failed views had raised the timeout to 16 s, and everything else was measured in timeouts: the leader paced blocks 2 s apart, and a repair whose requests were lost waited 32 s to ask the same peers again, beyond the 10 s promise. | Repair and pacing use the timeout without its doublings. | `TestGrownViewTimeoutDoesNotDelayRepairOrProposals` |
| 10 | Seed 328817 | With a pipeline depth of 1, a block still held a third of the weight allowed in flight. Under overload, throughput stayed below what followers accept as busy, and correct leaders were deposed. | Divide by the depth if it is below 3. | `TestOverloadReplacesNoLeader` |

None of them broke agreement or lost a saved request.

The attack of row 4 failed three times against the broken code before it worked: its first run went to the
real leader because the liar still believed in view 0; its own node ended the run with a higher incarnation;
and followers that are not verifiers of a batch report only about three batches per tick. A liar that does no
harm proves little, so a test now requires that every behavior changes the traffic.

## The first million seeds

Seeds 1 to 1,000,000 with liars gave 16 failures, and about 10,000 at 31 replicas two more. None broke agreement or
lost a saved request.

| Seeds | Problem | Fix |
|---|---|---|
| 828456 | **A replica voted from an empty disk.** The record of its lost votes was later damaged, and the acknowledgment of the first loss, which followed it in the log, also excused that damage. | An acknowledgment covers only the loss in a summary. `TestDamageBeforeAnAcknowledgedLossIsANewLoss` |
| 115542, 351641, 714460 | Pinned batches behind a gap filled the leader's lane, so the batch for the gap was evicted on arrival and a correct leader was suspected. | Unpin beyond the run that can be proposed. |
| 90384, 224464, 428 at 31 | One fetch per block exceeded the two requests allowed at the leader. The rest went to peers that lacked the batches, and never back to the leader. | Blocks share a request, and the leader is asked as soon as it can be. |
| 522668 | The wait for a batch in transit grew with the doubled view timeout. | It uses the timeout without doublings. |
| 198969, 5750 at 31 | A correct leader was suspected. Not diagnosed: they were reported after the fixes above, and pass with them. | |
| The other 8 | The throttling rule fired up to a second after the long waits had ended. | It needs a long wait in the last quarter timeout. |

A second run over the same range, stopped shortly before its end, failed on seeds 287299 and 884680. A request to the
leader for a withheld batch was lost, and was not repeated for over a second although nobody else had the batch. It is
now repeated one status interval after it was hedged.

That fix was wrong, as a third run showed on seeds 277424, and 298 and 6999 at 31: **a replica did not catch up within
10 s.** Each repeat to a faulty leader delayed and restarted the job's rotation, so the peers that held the batch were
never asked. A repeat now leaves the rotation alone. Seed 620870 of that run suspected a correct leader just after the
faults ended; it passes now, but its cause was not found.

After the changes to rejoin, liars and write delays, seeds 1 to 1,000,000 and 10,002 at 31 replicas gave one failure. In seed
41582, replicas that remembered a slow write still counted as busy, and so waited 130 ms for a withheld batch before each fetch.
One that had forgotten it suspected the correct leader. That wait is meant for loaded links, and now depends on throughput alone.

On 88f4e95, seeds 1 to 1,000,020 with liars and 1 to 10,000 at 31 replicas all pass.

Neither run found the [loss of skipped blocks](rejoin-cost.md) that a review did. Only about one seed in 3,000 replays far enough
to skip a block, and none prepares a long chain without a commit. With the distance set to 0, 4,763 of 8,485 seeds skip, and all pass.

## Failures that were the simulator's fault

- Task times were fixed at submission, so a slow queue kept a backlog of minutes after its fault had ended. Serial queues now draw a duration when a task starts.
- A slow write that had begun before the faults ended still ran for up to 750 ms, and the check that no correct leader is suspected began after 500 ms (seeds 2514379 and 2721331, the only failures in 497,000 after the changes to rejoin and liars). In both traces a needed vote waited for such a write. The check now begins one timeout after the last one, and lasts as long as before. Seed 620870 above had the same symptom; I did not go back to it.
- The split tests sent their final request to the leader while the same session had one in flight through another origin. It overtook that one, had no effect as the session rule requires, and the simulator's client retried only after the deadline. A real client resends everything when it changes origins. The request now follows those in flight; the deadline is the same.
- The check for votes from an empty disk waited for the recovery block to execute. The rule is that it commits.
- Heavy load was combined with a lane quota below one request, which no configuration allows.
- A replica whose old disk went undetected was treated as correct: it led a view twice while the timers were frozen (seed 6096), and a late probe response ended its voting after the others had been stopped (seed 313999). Until it recovers, it is one of the f faults.
- The request forger used an unknown key, which the caller of `SubmitRequests` rules out; later it copied one from another liar's mutated batch (seeds 419709, 427020).

## How strong is a random seed?

Rules were broken one at a time, and seeds from 1 were run until four failed or 2,500 had passed.

| Broken rule | Failures | Check |
|---|---|---|
| COMMIT before its certificate is durable | 12 of 12 | durability |
| VIEW-CHANGE claims genesis | 8 of 12 | broken promise |
| COMMIT for a view that was left | 6 of 18 | broken promise |
| Uncommitted blocks are not restored | 9 of 86 | liveness |
| The leader fetches no overdue batch | 4 of 185 | stability |
| One verifier per batch | 4 of 696 | forgery |
| Header rules unchecked | 4 of 1,021 | agreement |
| Blocks ordered by sequence before view | 1 of 2,500, later 4 of 496 | broken promise |
| NEW-VIEW anchor may be below a claim | 3 of 2,500 | agreement |
| A restarted leader proposes again | 3 of 2,500 | conflicting votes, stability |
| Backfill accepts one matching chain of two | 2 of 2,500 | saved |
| Last prepared block forgotten on restart; forgotten claims not voided; old disks not detected | 0 of 2,500 | Left to scripts |

The first 25,000 seeds after bug 2 passed, which said less than it seemed to. Independent faults almost never
leave a minority with a higher certificate twice in a row, and the checker ordered blocks with the protocol's
own comparison, so it shared the injected error. The gain in that row came from a composite fault that strands
the leader with certificates and repeats in the next view (4 of 2,090 by itself), then from several requests
per stranding and the checker's own comparison. Bugs 4 to 8 show the other limit: random liars find only what
some behavior attempts, and the simulator charges nothing for CPU or memory.

## Runs after these fixes

At commit 59b2c2f, with `--liars always`: 17,697 seeds from 600000 at 4 to 10 replicas, and 437 from 700000 at
31, with no violation. Of the former, 15,524 changed view, 3,071 transferred a snapshot and 553 recovered lost
votes; the slowest convergence took 0.88 s. They never reached `header_waypoint`, which has a script, or
`restore_failed`, which about one mixed seed in 30,000 reaches.

## Known weaknesses

- A cluster that is saturated while it commits less than 4 MiB per timeout changes leaders until the timeout has doubled. Bug 10 removed one cause of that state, not the state.
- After a long run of failed views, a faulty leader can hold its view for the grown timeout: 16 s in seed 320213. Partitions and crashes do not grow it; that run dropped chosen messages for 45 s on live links.
- By reading, not by test: a faulty leader that keeps the cluster busy with its own batches may limit every correct lane to 64 KiB per timeout without being suspected.

## Speed

Signatures are the digest and the key side by side, and a broadcast is decoded once. What remains is mostly
the node itself and allocation. For 600 seeds of 4 replicas, a garbage collection target of 200% took 23 s of
CPU and 0.7 GB, 800% took 22 s and 1.9 GB, and 3000% took 25 s and 5.2 GB, so it is 300%.

## Result on 062e3f3

Seeds 1 to 1,000,000 with liars, at 4 to 10 replicas: no violation. 877,145 completed a view change, 168,397 a
transfer and 31,748 a recovery. At 31 replicas, 9,918 of seeds 1 to 10,000 ran before a time limit, with no violation.

## Results after the speed work of v0.6.0

Every seed had Byzantine replicas, and none failed. No correct replica of the 60,000 seeds suspected a leader for an `omission`, so only scripted tests cover that rule.

| Commit | Replicas | First seed | Seeds | Longest time from the heal until all vote and all is saved |
|---|---|---|---|---|
| 05b86092 | 4 to 10 | 21000001 | 43,236 | 14.6 s |
| 11acc463 | 4 to 10 | 21100001 | 60,000 | 15.1 s |
| 5a0e4797 | 4 to 10 | 21200001 | 19,820 | 16.6 s |
| 05b86092 | 100 | 22000001 | 15 | 2.3 s |
| 11acc463 | 100 | 22100001 | 11 | 32.5 s, in seed 22100006: [R3951](bugs/r3951-backlog-outlasts-the-grace-period.md) |

A seed of 100 replicas took one to four minutes on a busy machine, and up to 6.5 GB.
