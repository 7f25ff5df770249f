# R2049: a slow voter falls behind

**Found by** a review of the [flow control](../peak.md), and of its [exception for deadlines](../reservation-feed.md#flow-control).

## One deadline switched the flow control off

**Cause.** A limit makes instant payments expire, so the cluster ignored every lag below 34 MiB/s while the ledger reported deadlines. One payment of any member caused that report for ten minutes, whatever the rest of the load was.

**Fix.** The ledger counts its transfers with a deadline, and each protects 890 bytes, up to the same 34 MiB/s. The instant load is protected as before, and a load with few deadlines waits for a slow voter as in v0.5.0.

**Cost.** `application.DeadlineCounter` is a new optional interface. Instant payments that are a small part of a heavy load wait with the rest. A faulty member can still protect the whole 34 MiB/s, but needs 40,000 transfers a second for that.

**Tests.** `TestLoadIsProtectedOnlyInProportionToItsDeadlines`. `TestClusterSettlesAtTheRateOfItsSlowestVoter` now runs for ten minutes, which outlasts the reserves.

## Open: a voter below 65% of the others' rate

A correct voter at half speed reports a constant lag of 0.6 s. A faulty voter can send exactly those statuses, so any rule that carries the first for ever lets the second halve the peak for ever.
A lower limit would only move this bug, and bring back [R3302](r3302-pinned-admission.md). The shared reserve carries such a voter for 35 s.

**Its lag does not grow without an end.** It stops voting, and installs a checkpoint whenever that is cheaper than the replay. Four real replicas ran for 60 s at 43,000 to 156,000 payments a second on a busy machine, which caused no limit.
One was stopped for 80% of the time. It made three and five transfers in two runs, was at most 4.7 and 2.8 s behind, and did not vote for about a third of the time.

**Test.** `TestVoterAtHalfSpeedFollowsASustainedPeak` is expected to fail. `TestVoterAtHalfSpeedFollowsABurst` has the first 30 s.

## On 31 machines

**The question.** Does the instant load of 40,000 a second stay unlimited on machines with real steal time, and is a throttled voter carried under it? One shared machine does not reach the 12 MiB/s from which the rule applies, and the load needs its 31 firms.

The machines had four cores and round trips of 20 ms. The slowest had 40 to 58% steal time. For the throttled voter, a signal stopped one replica for most of every 30 ms, for 20 s. Each row is one run of 24 s unless it lists more.

| Instant load | Throttled voter | Refused / timed out | p99 of the last 10 s, ms | That voter's longest lag, s |
|---|---|---|---|---|
| Before | None | 0 / 0; 0.9% / 0 | 709; 1,577 | |
| Before | Runs 20% of the time | 0 / 0 | 624 | 4.5 |
| v0.5.0 | 20%; 25% | 17% / 1.7%; 11% / 0 | 5,100; 4,559 | About 1; 2 |
| Only lags from 0.75 s count (undone) | None | **19% / 11%** | 8,749 | |
| The same | 20% | 7% / 0 | 4,272 | 7.7 |
| **The fix** | None | 0 / 0, twice | 544; 1,145 | |
| The fix | 20% | 0 / 0 | 472 | About 7, with two transfers |

**The first fix was wrong, and only these machines showed it.** It ignored a lag until that had reached 0.75 s, and then treated the voter as without deadlines. In a model that carried every voter from 66% and ignored stalls.
But in every run without a limit, some unthrottled machines lagged by 1 to 2.6 s and caught up by themselves. A limit on an open-loop load then built queues, and did not even shorten the throttled voter's lag.

| 200,000 payments a second in batches, after five instant ones; one voter runs 8% of the time | Limits at one origin | That voter voted | Its lag at the end, s | p99 of the last 10 s, ms |
|---|---|---|---|---|
| Before | 0 | 33% of the time | 6.5 | 381 |
| The fix | 10 | 59% | 4.3 | 1,307 |

So the limit applies again. It does not hold such a voter under an open-loop load, probably because each measurement of the unlimited rate includes the backlog.

**Open: a load of mostly instant payments does not wait for a slow voter.** v0.5.0 did, while it refused over a tenth of that load. No rule was found that keeps both, since the cluster must shed whatever the voter cannot execute.
`TestSlowVoterFollowsTheInstantLoad` is expected to fail.
