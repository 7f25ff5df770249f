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
The gaps above their bounds are not diagnosed. The time check's failure is in the checker: a voter accepted a time under an
extended timeout, which the heal reset before the checker read it. That is not fixed.

## A million seeds

126,105 seeds on 99a624b found a replica that reported itself voting before its recovery was durable
(`TestReportedRecoverySurvivesAPowerLoss`). Interrupted runs on a06494a and fbb9699 found 16 needless suspicions of a correct leader.
Of the seven that were traced, two blamed an epoch's first leader for late claims, which is fixed. Five were placement
decisions under delays of 1 to 30 ms. A margin of four times the jitter ends those five, but keeps the lead from the central
site in `TestLeadMovesFromADistantSiteOnce`, so it is not in main.

About a million seeds with liars ran on fbb9699 with both changes. None broke agreement, durability or exactly-once, and ten failed.
Replay one with `--liars always`.

| Failure | Seeds | What is known |
|---|---|---|
| History incomplete after 60 s | 2815025368, 2825029948, 2865011072 | All have a `frame-leader` liar, which never stops sending batches. In the first, a replica that is no voter is still fetching a snapshot at the end. Open |
| A correct leader is suspected | 2815001193, 2845019784, 2965018639 | Not traced |
| No request is saved by a bare quorum | 2795030791, 2885041358, 2975027162, 3005019855 | In the two that were read, the harness had stopped a voter that the newest epoch's quorum needs |

On 6c1b5e9, the last code, 6 of 321,285 further seeds failed in the same three ways: history 2947006184 and 2967003964;
suspicion 2827002246, 2947011831 and 2957005476; no request saved 2787003474. Four searches of 4 minutes at four replicas ran
56,868 schedules. Their worst minimized rejoin was 3.8 s and commit gap 5.3 s, and each found a gap of about 1 s above its bound.
