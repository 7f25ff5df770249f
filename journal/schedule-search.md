# Searching for slow rejoins and long commit gaps

A million random seeds passed on rules under which one liar could halt the cluster. Their liars did not adapt, their
faults lasted seconds, and a seed only passed or failed, so nothing led from a 2 s rejoin to a 20 s one. Simulated times
below are exact; search times are from a shared, busy machine.

## Design

A schedule is a few phases of outage and load, and a list of rules for the liars. No rule knows a weakness. Kinds of
message are selected by a word of their name, status fields and response lists are found by reflection, and
`adapt-delay` learns a requester's hedge delay only by seeing it ask another peer. The search is MAP-Elites: it keeps the
worst schedule of each category and mutates those. The categories do use our knowledge that timeouts, round trips and
hedge delays adapt, and the actions were chosen with knowledge of the earlier faults.

## On the old rules

Commit b1d84cd has the search and the old timing rules. The second and third runs added
`search/{search,generator,minimize}.go` and `byzantine/{coalition,hedges}.go` of 86b39a7 to it. All used seed 1.

| Run | Schedules | Known cause | What the search found |
|---|---|---|---|
| `--size 4`, 16 core-minutes | 3,193 | Slow answers before the heal | Rejoin of 112 s: the rejoiner reaches only the liar, who uses `adapt-delay` |
| | | Timeout growth without a quorum | Gap of over 120 s, the limit of a run: one replica isolated for 10 minutes, a liar that censors |
| `--size 4`, 16 core-minutes | 4,981 | Inflated round trip | Rejoin of 111 s and gap of 92 s. It needed no false echo: a long pause followed by a cut inflates it too |
| | | Backoff of stalled transfers | Rejoin of 16.04 s; the trace shows four stalled transfers, then the 16 s wait |
| `--size 7 --max-liars 1 --outages=false`, 20 core-minutes | 1,434 | One liar inflates hedges, then sends conflicting batches | Gap of 8.2 s with no network fault; 10 ms with `truncate` in place of `adapt-delay` |

Two results fall short. The last gap stayed below the 10 s bound in the time given. The trickled old snapshot can be
expressed (`truncate` and `adapt-delay` with 256 chunks give 97 s in a scripted schedule), but the search combined those two
rules only with 8 chunks, for 9.6 s, in an earlier run of 40 s.

## What failed

| Attempt | Result | Change |
|---|---|---|
| Equal time for every category | 76 categories; a worst gap of 4 s after 2,791 schedules | Time in proportion to the score: over 120 s after 3,193 |
| Keep mutating the worst | The best schedules were ten-minute variants of a few causes, and the stalled transfers did not appear | A category above 15 s gets the least time |
| Let the liar's real node answer requests for its batches | No gap above 0.76 s without outages. The node defends the cluster: once peers fetch its batches, it stops proposing them early | The liar answers those requests itself |
| Score only hedges that were seen | A liar that succeeds causes none | A response that was not hedged counts as a lower bound |
| Look for the halt at 4 replicas | A scripted schedule gives 10 ms at 4 and 3.8 s at 7 | Search at 7 |

## On the new rules

| Found | Cause | Outcome |
|---|---|---|
| Gap of 11 s, 4 replicas | A pause during a log write made the write delay 5 s, and with one liar it was the quorum's | 035ebb7: a schedule of 7.7 s takes 0.7 s |
| Gap of 5.1 s, 4 replicas | A liar leads an extended view after an outage | 035ebb7 ends the backoff when a voter returns. The search then found 5.1 s again, with a liar whose slow view counts as successful; that schedule takes 0.77 s at 61a9c3a |
| Gap of 7.1 s, and a rejoin of 6.3 s after a lost disk, 31 replicas | Nine or ten leaders in a row propose and withhold the batches; the recovery block waits for them | 6.7 s and 3.4 s at 61a9c3a, both above the 3 s targets |
| Gap of 0.9 s, 4 replicas | A rejoiner that became the leader dated an old view by its own arrival, and voters refused its block time | 0021f2a lets its wall clock decide |
| Gap of 1.3 s at 4 replicas and 1.8 s at 7, against computed bounds of 0.76 and 1.53 s | A censoring leader commits the last block of an epoch, and then leads the same view of the next with new deadlines | Open at 61a9c3a; the search fails on it |
| Rejoin of 1.2 s with no lie | Repair waited for old batches as if they were queued on the link | Below the targets |

## Link capacity

Exact max-min sharing has to recompute every flow whenever one starts or ends, and a broadcast of 31 replicas starts 930;
it was not built. Each connection instead keeps two segments in first-in, first-out devices, which costs one event per
segment and device. `resources_test.go` requires the result to be within 10% of equal shares, including the share that a
slow receiver leaves to others.

## Do the new checks have any effect?

Each rule was removed in turn, and seeds ran from 1 with `--size 4 --liars always`.

| Mutation | First failing seed | Check |
|---|---|---|
| A prepare certificate proves the end of an epoch | 37 | `epoch without a proof` |
| The proof's descendant need not descend from the last block | 37 | `epoch without a proof` |
| Approvals are not verified | 167 | `validity` |
| A descendant of the last block may have content | None in 1,000, so a check was added; then 118 | `validity` |
| Block time is the highest reading | 1 | `time` |
| Block time never expires | 89 | `time` |
| A commit drops the prepared blocks that it jumps over | 430 | `copies` |

The first 3,749 seeds with epoch changes found two bugs. A session panicked when the target of its hedge ceased to be a
voter (`TestHedgeTargetMayRetire`). A process that was killed after renaming an epoch proof left the name unsynced, and a
later power loss cost the replica its votes (`TestEpochProofOfAKilledProcessSurvivesAPowerLoss`).

## The real session in scripts

The session hedges after 20 ms, which would repair what a script wants the replicas to repair. Its clock therefore stands
still for `Config.RetryTimeout`, the time after which the simulator's former client retried. At first that also froze the
session's pacing, and two scripts stalled; a request that waits unsigned now starts the clock.

## An hour at each size

On 99a624b, with 8 cores for each size.

| Replicas | Schedules | Worst rejoin | Worst commit gap |
|---|---|---|---|
| 4 | 58,074, until the time check ended it at 19 minutes | **26.3 s** | 1.9 s |
| 7 | 88,820 | 3.18 s | 3.7 s; one of 2.67 s is above its bound of 1.58 s |
| 31 | 5,736 | 3.77 s: a lost disk, and nine liars that withhold batches | 8.28 s, above its bound of 7.61 s |

Three faults that searches found are fixed, and each schedule is a test in `search/run_test.go`.

| Fault | Rejoin before | After |
|---|---|---|
| A leader committed an epoch change, told nobody, and no request was waiting | 123 s | 1.4 s |
| Backfill at a silent peer counted as a busy link, so a withheld batch was never fetched | 5.6 s | 1.4 s |
| Each fetch of a half-sent batch renewed the wait for origins | 26.3 s, and 18.3 s on later code | 1.4 s |

The thin-link rows were measured before the last two fixes, and the hours were not repeated after the last one.
The time check's failure was in the checker: a voter accepted a time under an extended timeout, which the heal reset before
the vote was sent. The checker now remembers that timeout for the length of two writes.

## Gaps above their bound

The bound was f × 0.76 s plus the rejoin. Of five schedules above it, one showed a needless wait and four showed missing terms.

| Replicas | Gap, bound | Cause | Change |
|---|---|---|---|
| 7 | 2.68 s, 1.6 s | After a halt of 7.5 s, restarted voters refused a time over 5 s old, but the correct leader would hand over only at 10 s. Its view lasted until a deadline expired | It hands over at 5 s: 1.6 s |
| 4 | 0.85 s, 0.77 s | The sum had no round trips, though a batch becomes overdue after three, and no time for the correct leader | 4 R for each faulty view; 0.05 s + 7 R |
| 4 | 1.28 s, 0.87 s | Origins without a quorum had refused the request, and the client retried 0.45 s after the heal | The measured time without a request, up to 1.5 s |
| 31 | 7.98 s, 7.61 s | Rejoiners got the waiting batch only when its origin resent it | One timeout after an outage |
| 7 | 1.76 s, 1.55 s | The first deadline after a pause took 0.8 s. The rise of the round trip would explain that; the trace does not show its value | The same timeout |

Reporting old batches at the start of a view would save a quarter timeout for each faulty leader. It was not tried: it takes the
same time from a correct leader that inherits a backlog.

## A million seeds

126,105 seeds on 99a624b found a replica that reported itself voting before its recovery was durable
(`TestReportedRecoverySurvivesAPowerLoss`). Interrupted runs on a06494a and fbb9699 found 16 needless suspicions of a correct leader.
Of the seven that were traced, two blamed an epoch's first leader for late claims, which is fixed. Five were placement
decisions under delays of 1 to 30 ms. A margin of four times the jitter ends those five, but keeps the lead from the central
site in `TestLeadMovesFromADistantSiteOnce`, so it is not in main.

About a million seeds with liars ran on fbb9699 with both changes. None broke agreement, durability or exactly-once, and ten failed.
On 6c1b5e9, 6 of 321,285 further seeds failed. All 16 fail on 9559ccf with `--liars always`, and each cause now has a script.

| Failure and seeds | Cause | Fix | Test |
|---|---|---|---|
| History incomplete after 60 s: 2815025368 (traced), 2825029948, 2865011072, 2947006184, 2967003964 | An observer had to fetch every batch of a `frame-leader` liar, and so trailed by more than a checkpoint interval of a few blocks. That started a transfer, which takes longer than a fetch and left it as far behind | The interval does not count while the next block is a recent proposal | `TestReplicaThatFetchesLiveBatchesStartsNoTransfer`: 55 transfers in a second before, none after |
| A bare quorum saves nothing: 2787003474, 2795030791, 2885041358, 2975027162, 3005019855 | The harness. A proposal was decided seconds after the faults, and its epoch began just after a voter that it needs had been stopped | The check repeats in the new epoch | `TestBareQuorumCheckRepeatsIfAVoterJoinsMeanwhile` |
| `leader_misplaced`: 2827002246, 2947011831, 2957005476 | Two evaluations a second apart used the same eight pings, so the second confirmed nothing | [Confirmation by new samples](leader-placement.md#confirmation-by-new-samples) | `TestGainThatNewPingsDoNotConfirmMovesNoLeader` |
| `request_overdue` at the start of an epoch: 2815001193, 2845019784 | The new epoch inherited the deadline of the change itself, which the leader had met | Reports of what the last blocks ordered are withdrawn first | `TestNextEpochInheritsNoDeadlineForWhatTheLastBlocksOrdered` |
| `request_overdue` at a pipeline depth of 1: 2965018639 | The leader began to relay a reported batch only when it could propose, so the batch missed that block | It relays at the next tick, unless the cluster is loaded | `TestLeaderRelaysAReportedBatchWhileItsPipelineIsFull` |

The first version of the last fix also relayed under load. One of the next 38,884 seeds, 4114000640, then had a loaded leader hand
over as degraded, so the exception was added; that it was the cause is not proven. With every seed forced to the heavy load on links of
100 Mbit/s, a combination that about one seed in 10,000 checks for stability, 1 of 150 still suspected a correct leader
whose relays filled its uplink, and none of 150 on 9559ccf. Later builds gave 1 of 473, before the changes for thin links; it was not repeated after them.

## Result on e5c8e2b

**One of 1,076,428 fresh seeds with liars failed,** not on safety. Of those, 587,307 changed the epoch, 961,576 the view, 376,844 transferred a snapshot
and 35,078 recovered lost votes. All 1,855 seeds at 31 replicas passed. The slowest convergence took 1.94 s. Seven ranges that were unfinished at
the time limit are not counted, and had reported no failure.

In seed 5192020054 the leader rotated its own key, and its link to one voter took over 0.2 s to come back, so that voter suspected it as silent. An epoch's first
leader now has a whole timeout for that too (`TestFirstLeaderOfAnEpochHasAWholeTimeoutToReconnect`). The million was not repeated after that fix;
15,181 fresh seeds pass on 988314d, which has it.

Searches on e5c8e2b found nothing above the corrected bounds. Each had about half a core, so they ran 6 to 16 times fewer schedules than the hours above.

| Replicas | Minutes; of CPU | Schedules | Worst rejoin | Worst commit gap |
|---|---|---|---|---|
| 4 | 57; 28 | 10,516 | 1.21 s | 5.41 s, with a grown timeout |
| 7 | 57; 28 | 5,511 | 1.41 s | 1.99 s |
| 31 | 51; 24 | 660 | **6.0 s**, above the 3 s target: a lost disk, a key rotation and nine liars that withhold certificates | 7.72 s |

The minimized schedules, in the order of the table's cells:

```sh
go run ./cmd/viewsync-simulate replay '{"seed":429058,"size":4,"first_liar":2,"liar_count":1,"rejoiner_offset":1,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"incremental_snapshots":true,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":6022,"outage":"only-liars","event":"restart","request_count":5},{"duration_ms":589,"outage":"paused"},{"duration_ms":16602,"outage":"only-liars","request_count":200,"liar_request_count":400},{"duration_ms":14455,"request_count":400,"liar_request_count":20}],"rules":[{"first_phase":0,"last_phase":1,"action":"truncate"},{"first_phase":0,"last_phase":3,"action":"falsify","percent":10000,"field":"Certified"},{"first_phase":0,"last_phase":3,"action":"withhold","kinds":"batch"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":931829,"size":4,"first_liar":3,"liar_count":1,"rejoiner_offset":0,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":36384,"outage":"paused","request_count":1},{"duration_ms":2516},{"duration_ms":32111,"outage":"stopped","request_count":5},{"duration_ms":1303,"event":"rotate-keys","request_count":400}],"rules":[{"first_phase":1,"last_phase":3,"action":"withhold","kinds":"view_change"},{"first_phase":0,"last_phase":3,"action":"censor"},{"first_phase":0,"last_phase":0,"action":"withhold","kinds":"request"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":173680,"size":7,"first_liar":1,"liar_count":2,"rejoiner_offset":0,"rejoiner_count":1,"checkpoint_blocks":8,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":840,"outage":"isolated","request_count":1},{"duration_ms":449,"event":"rotate-keys","request_count":5}],"rules":[{"first_phase":0,"last_phase":1,"action":"falsify","percent":-100,"field":"Echo"},{"first_phase":0,"last_phase":1,"action":"withhold","kinds":"view","peers":"followers"},{"first_phase":0,"last_phase":1,"action":"withhold-epochs"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":731591,"size":7,"first_liar":6,"liar_count":2,"rejoiner_offset":5,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"incremental_snapshots":true,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":5663,"outage":"isolated","liar_request_count":5},{"duration_ms":68738,"outage":"only-liars"},{"duration_ms":13002,"request_count":10}],"rules":[{"first_phase":2,"last_phase":2,"action":"censor"},{"first_phase":0,"last_phase":2,"action":"withhold","kinds":"clock"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":106884,"size":31,"first_liar":1,"liar_count":9,"rejoiner_offset":11,"rejoiner_count":10,"checkpoint_blocks":4096,"state_chunk_count":256,"relays":true,"phases":[{"duration_ms":1368,"outage":"isolated","event":"rotate-keys","request_count":2},{"duration_ms":11758,"event":"lose-disk","request_count":25}],"rules":[{"first_phase":0,"last_phase":1,"action":"replay","delay_ms":10075,"percent":40},{"first_phase":0,"last_phase":1,"action":"withhold","kinds":"certificate","peers":"followers"},{"first_phase":1,"last_phase":1,"action":"ignore","kinds":"request"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":106884,"size":31,"first_liar":1,"liar_count":9,"rejoiner_offset":11,"rejoiner_count":10,"checkpoint_blocks":4096,"state_chunk_count":256,"relays":true,"phases":[{"duration_ms":2893,"outage":"paused","event":"restart","request_count":5},{"duration_ms":908,"outage":"isolated","event":"rotate-keys","request_count":2},{"duration_ms":4923,"request_count":50}],"rules":[{"first_phase":0,"last_phase":2,"action":"replay","delay_ms":10075,"percent":40},{"first_phase":0,"last_phase":2,"action":"withhold","kinds":"certificate","peers":"followers"}]}'
```

## The cost of a seed

The guess was that a profile would halve the 0.13 core-seconds. It is flat: allocation takes 22%, spread over many callers, and no function
of ours takes 3% by itself. A heap ballast of 128 MiB saves 11%, and profile-guided optimization nothing more. The request flooder had
asked for history with a size limit of 0; serving history and batches now takes about a tenth of the time.
