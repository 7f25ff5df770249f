# R2049: a slow voter falls behind

**Found by** a review of the [flow control](../peak.md), and of its [exception for deadlines](../reservation-feed.md#flow-control).

## While payments have deadlines

**Cause.** A lag of 0.15 s lowers admission, and machines that keep up on average lag that much. The exception therefore ignored every lag below 34 MiB/s, also one that grew without an end. Any member can make the ledger report deadlines.

**Fix.** The exception now depends on the lag, not on the load. With deadlines, a lag counts once it has reached 1.5 T, and then until it has been within 0.3 T for 2 T. A voter that cannot keep up thus gets the share that v0.5.0 gave it, and the constant of 34 MiB/s is gone.

| Option, in the model of `lag_test.go` | Result |
|---|---|
| Subtract a tolerance from every lag | Not built. A slow voter would stay 0.6 s further behind, which at the instant load is more than the 8 MiB from which it transfers the state |
| A lag stops counting as soon as it is within 0.3 T | The share overshoots and releases the voter, so a voter at half speed was again up to 1.9 s behind |
| It counts for 2 T more (chosen) | From 8 s on, the longest lag is within 0.1 s of that without deadlines, at seven speeds from 0.25 to 0.6 |
| A threshold of 1.2 T or 1 T | No slower voter is carried |

**Cost.** A slow voter's first lag is up to 1.35 s in place of under 1 s. A stall of over 0.75 s limits the instant load until that voter has caught up. A faulty voter can again claim a lag and cause a share of 65%, as in v0.5.0 and as without deadlines.
The instant load on 31 machines was not measured again. The flow control's part in the earlier expiries [had never been shown](../reservation-feed.md#wrong-guesses).

**Tests.** `TestClusterSettlesAtTheRateOfItsSlowestVoter` now runs for ten minutes, with and without deadlines. `TestVoterThatStallsAndKeepsUpDoesNotLimitRequestsWithDeadlines` has the gain.

## Open: a voter below 65% of the others' rate

A correct voter at half speed reports a constant lag of 0.6 s. A faulty voter can send exactly those statuses, so any rule that carries the first for ever lets the second halve the peak for ever.
A lower limit would only move this bug, and bring back [R3302](r3302-pinned-admission.md). The shared reserve carries such a voter for 35 s.

**Its lag does not grow without an end.** It stops voting, and installs a checkpoint whenever that is cheaper than the replay. Four real replicas ran for 60 s at 43,000 to 156,000 payments a second on a busy machine, which caused no limit.
One was stopped for 80% of the time. It made three and five transfers in two runs, was at most 4.7 and 2.8 s behind, and did not vote for about a third of the time.

**Test.** `TestVoterAtHalfSpeedFollowsASustainedPeak` is expected to fail. `TestVoterAtHalfSpeedFollowsABurst` has the first 30 s.

## On 31 machines

**The question.** Does the instant load of 40,000 a second stay unlimited on machines with real steal time, and is a throttled voter carried under it? One shared machine does not reach the 12 MiB/s from which the rule applies, and the load needs its 31 firms.
