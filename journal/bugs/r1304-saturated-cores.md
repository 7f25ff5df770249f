# R1304: saturated cores have correct leaders replaced

The traced cause is [fixed](#the-fix). Of the scenarios below, only `sync-storm` has been repeated on saturated cores since. **Found by** the scenarios on 078896ee, with 31 replicas and the load generator on 16 cores, where the p50 was 40 to 70 ms before any fault. No run lost or repeated a payment, and no rejoin missed the 10 s.

| Scenario, one run each | View changes | With v0.4.0 on the same cores |
|---|---|---|
| `link-60-mbit`, which sets no limit and passed, with rejoins of 2.3, 1.3 and 3.1 s | 7 in 130 s | Not run |
| `link-120-mbit`, likewise | 6 | Not run |
| `clients-flood` | **2**, with a p99 of 1.2 s | 0, with 0.6 s |
| `sync-storm` | **2** | Not run |
| `liars-fetch-flood` | **2**, with a p99 of 6 to 9 s and a longest wait of 10.3 s | Not run |
| `links-all-120-mbit` | **1** | Not run |
| `uplinks-slow-state-downloads`, whose p99 was 3.2 s before any download | **3** | Not run |
| `uplink-shared`, whose load also exceeds the uplink | **3**, with a p99 of up to 5 s | 0, with up to 16 s |

In `link-60-mbit` the followers logged `deadline` or `score` at the full speed of the quorum clock, while the longest commit gap was 89 ms. So single lanes waited for 0.75 s while blocks committed.

**On 32 quiet cores,** v0.4.0 and 0ba2c691 ran alternately, three times each, and neither had a view change too many. `restart-and-cut-ten`, `uplink-shared` and `link-60-mbit` passed every time, with equal rejoin times.
`clients-flood` had a p99 of 45 to 127 ms with v0.4.0 and of 69 to 89 ms now, but [failed in both](../weakened-tests.md#a-flood-that-was-too-weak) because nothing was refused.

**One cause,** traced with 19 replicas on two busy cores. A peer is charged the elapsed time of its frames, which includes the time for which the thread had no core. The leader was charged 30 to 100 ms for single
frames, and then left correct origins unread for up to 460 ms. It had to fetch one batch that followers had held for over 400 ms. That run changed no view, and the larger ones were not traced, so the same cause there is an inference.
v0.4.0 charges in the same way. Why it did better is not known. A cluster of seven behind a shared uplink changed no view with either build, in two runs each.

**`liars-fetch-flood` may have a cause of its own.** v0.4.0 dropped the excess requests of a flood, and this build answers each with a refusal. With seven replicas on two busy cores and a fifth of the load, neither build changed a view,
and the p99 at the flood's onset was 362 and 766 ms with v0.4.0, and 745 and 971 ms now. That scenario has [passed at a small size while broken](../fault-scenarios.md) before.

**Wrong guess.** Every start logs a `handover` of view 0, which has no leader. The runner does not count it, nor the views through which it pauses leaders until the planned one leads.

## The fix

On 31 separate machines, a replica with 50% steal time had suspended its correct peers for 2.2 s in 12 s. Elapsed time is right on average, since it shrinks the share of a flood when the process gets fewer cores.
The fault is that one stall is charged to one peer at once. A step is now charged at most 4 ms, and up to 200 ms of the excess go to the same peer's later steps. Nothing is forgiven, so a flood gains those 200 ms once.

| Alternating runs | Before | After |
|---|---|---|
| 19 replicas on two cores: suspensions of all peers in 8 s, s | 0.88, 1.6, 5.7 | 0.11, 0.09, 0 |
| Their p50, ms | 190, 154, 467 | 315, 314, 189 |
| 17 of 25 replicas, one with 14 ms of CPU time in each 100: its suspensions in 10 s, s | 0.07, 0.14, 0.05 | 0, 0, 0 |
| Their p50 / p99, ms | 143 / 693, 180 / 1,019, 127 / 470 | 198 / 709, 141 / 324, 158 / 500 |
| `BenchmarkFlood/all` on 32 cores: p99 in the flood, ms | 67, 136, 1,552 | 58, 98, 256 |
| The same on 8 cores | 379, 253, 1,780 | 309, 388, 593 |
| The flooded replica's restart on 32 cores, s | 0.52, 0.58, 0.54 | 0.66, 0.58, 0.89 |
| Both again on a quieter host: p99, ms; restart, s | 50, 34, 35; 0.55, 0.48, 0.50 | 28, 31, 32; 0.45, 0.44, 0.52 |
| `sync-storm` on 16 cores, through proxies: p99 in the storm, ms | 317, 115, 175 | 113, no result, 121 |

The suspensions are gone. The hosts were busy, and the latencies show no gain beyond their noise.

`sync-storm` changed no view with either build, so it does not show that the fix removes the view changes. The run without a result met a limit of 80 s on the whole command. Six further runs with the fix passed, with rejoins
within 0.7 s. Two of them took 83 and 88 s, because the runner first needed 20 s to reach its planned leader in view 32. That probably explains the lost run. Why those clusters had left view 1 at their start was not examined.

**The thread's CPU clock failed.** The first fix charged CPU time, and spread the waits over all peers. Reading that clock took 2 to 3% of a replica's time. With 19 replicas on two cores it also raised the p50,
from 300–357 to 374–1,074 ms in five pairs of runs. The likely reason is that the call lets the kernel preempt the thread while it holds the loop.

**Tests.** `TestPeerIsNotChargedForTimeWithoutACore`, `TestStallIsSpreadOverThePeersLaterSteps` and `TestFloodOfExpensiveFramesDefersItsChargeOnlyOnce`.

## Further scenarios on 32 free cores

Three runs each of e12f95f6, alternating with v0.4.0:

| Scenario | This version | v0.4.0 |
|---|---|---|
| `liars-fetch-flood`: p99 under the flood, ms; all pass | 66, 52, 96 | 35, 40, 33 |
| `sync-storm`: p99 in the storm, ms; all pass | 32, 30, 32 | 27, 24, 25 |
| `uplinks-slow-state-downloads` | 3 pass | 3 pass |
| `clients-flood`, with bursts only in this version | 3 pass | 3 fail for lack of a refusal |
| `links-all-120-mbit`, which fails by one view change | 2 pass | 1 passes |

So the seconds of waiting under the fetch flood came from the saturated cores, but that flood does cost this version more. Without a fault, the p99 of these direct requests is 20 to 22 ms, against 14 to 16.

## Long stalls, and leaders that hand over in turn

**A stall of over 200 ms** exceeded the deferred charge, and the transport counted up to 40 ms of the rest at once. A step now counts as at most those 40 ms, so it takes six stalls in short succession to reach that point.
`TestLongStallsAreNotChargedAtOnce` fails without that.

**The view changes** were traced with 31 replicas on three cores of a busy host, for 25 s each at 10,000 and 20,000 payments a second. Each row is one run before these fixes.

| Build | View changes | Cause |
|---|---|---|
| Unchanged | 1 | The deadline |
| With a log line for each batch | 5 | Four leaders handed over by themselves |
| The same, and no handover for a degradation | 1 | The score and the deadline. The leader left correct origins unread for 14 s in total, and got batches up to 1.2 s late |
| The same, and no shares of handling time | 2 | The deadline. Blocks took up to 1.5 s from their proposal to their commit |

So the shares are not the cause: a leader with a tenth of a core is really slow. Its log writes waited 200 to 500 ms for a core, against 6 to 60 ms at the others, so it counted as degraded and handed over, as did each successor.
It did so in extended views too, so the backoff could never give a stable view. The leader of an extended view now keeps it if its degradation began in that view, unless a write takes 1 s.

| 13 equal simulated machines with 50% steal time: time for a message; longest stall | View after 90 s, before | With no such handover in extended views |
|---|---|---|
| 0.25 ms; 10 ms | 37 | 20 |
| 0.35 ms; 10 ms | 40 | 25 |
| 0.35 ms; 60 ms | 27 | 20 |
| 0.5 ms; 10 ms | 34 | 25 |
| 0.5 ms; 60 ms | 37 | 20 |

That did not help 31 real replicas, which had 4 view changes in one run: their first extension takes 11 failed views. A leader therefore also keeps its view for 5 minutes after its predecessor has suspected its own.
In alternating runs, that build had 2 and 1 view changes, and the unchanged one 4 and 4. The latencies showed no difference beyond their noise.

**Cost.** A leader whose disk becomes slow within those 5 minutes, also after a rolling restart, stays unless a write takes 1 s or its followers suspect it.

**Tests.** `TestLeaderOfAnExtendedViewHandsOverOnlyForADegradationThatLeadingCannotExplain` and `TestSuccessorOfADegradedLeaderKeepsItsViewForFiveMinutes` fail without the rule.

**Still open.** A leader that needs over 0.75 s for a commit is replaced until the backoff gives one more time. Followers cannot tell it from a faulty one. `TestCorrectLeaderKeepsItsViewOnEquallySaturatedCores` is an expected failure.

**`sync-storm`** on the same three cores stayed in view 1 at its start, in one run, and changed one view in the storm. Its ten Byzantine replicas suspect every view, so one correct follower's deadline ends a view.
