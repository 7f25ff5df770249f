# R1204 and R2044: a leader fetched a withheld lane too slowly

**Found by** [a review](../timing-review.md), and by seeds 8010302 and 8069633 of de7f2bef in [the final check](../final-check.md).

**Symptom.** Faulty voters sent their batches to all but the leader, and answered no lane request. Correct followers suspected the correct leader, by the deadline or the score.
In both seeds, the leader had quarantined such an origin, and so dropped its batches.

**Causes.**

- The leader waited one push timeout for a batch, and nearly one more between two rounds of requests. That timeout includes four times the queueing delay, which is the mean round trip less the lowest.
  With jitter, or for 10 s after a route has become longer, it was 0.22 to 0.38 s. The followers' deadline of 0.75 s has no such term. The first round went to the silent origin, so each batch cost two such waits.
  In seed 8069633 (R2044), the leader got 296 batches at 6.21 s, asked for the rest at 6.55 s, and was suspected at 6.57 s.
- A response ended at 256 KiB. One lane weight needed eleven rounds, so a single burst of 2.8 MB replaced the leader in every seed, without any jitter.
- Several peers send the same batches in each round, which used up their budgets of 1 MiB before a burst of 5.5 MB had arrived.

**Fix.** The leader's fetches are urgent: without the queueing term, with responses of 1 MiB for pending commits, and with a budget of their own. No message changed.
A server of v0.5.0 answers as before, and a leader of v0.5.0 accepts the larger responses.

**Failed attempt.** Urgent fetches under congestion too. `TestBacklogOfATwoMinuteSplitDrainsWithinTwoMinutes` had 280 view changes in 32 seeds, against a limit of 192, and one seed did not drain.
With the rule that a congested replica neither makes nor serves urgent fetches, it has 143.

**Wrong guess.** The limit on a response was taken for the cause of the first case, whose batches have 1 KB.

**Cost.** A faulty leader can fetch 8 MiB more from each peer.

**Tests.** `TestCorrectLeaderKeepsItsViewUnderLoadBesideVotersThatWithholdBatches`, and `TestLeaderFetchesAWithheldLaneWithinItsDeadline`, whose four cases all failed without the fix.
The two seeds prove nothing about it: they are other executions since de7f2bef, and passed before the fix too.

## After a congestion

A replica stays congested for 10 s after one of its batches was late. One stall of all batches thus turned the fix off, and a withheld burst of 2.8 MB had the correct leader suspected.
Copies do harm only on a full link, so congestion now prevents urgent fetches only within 2 s of one.

| No urgent fetches while | View changes in the 32 two-minute splits, of at most 192 |
|---|---|
| Congested within 10 s, as before | 144 |
| Congested within 0.5 s | 192 |
| Congested, and the link was full within 0.5 s | 172 |
| The same, or its queue allowance of the last 10 s reaches 2 s | 151 |
| **Congested, and the link was full within 2 s** (chosen) | 139 |

**Still open** for those 2 s. `TestLeaderFetchesAWithheldLaneWithinItsDeadlineAfterACongestion` has two cases that failed before, and an expected failure for the rest.
