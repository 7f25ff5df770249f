# R12: a faulty leader inherited the timeout of an outage

**Found by** the [schedule search](search-bounds.md).

**How it showed.** Payments waited 6.2 and 6.5 s just after an outage, against a bound of 4.83 s.

**Cause.** While a correct voter is absent, Byzantine ones claim to vote and do not. Views fail, and the timeout of extended views doubles three times. If the
voter returns during such a view of a faulty leader, that leader has 6 s.

**Fix.** The return of a voter that was slow or absent at the last doubling suspends the extension until f+1 more views have failed. The two schedules now wait 0.13 and 0.85 s.

| Option | Why not |
|---|---|
| Every return suspends | A Byzantine voter could prevent every extension, and with it every commit beside a slow voter |
| Only the first return of any voter | A Byzantine voter uses it up during the outage |
| **The first return of each voter, until waits are timely again** | Chosen |

**Cost.** Beside a voter that they hide, f Byzantine voters can each cancel one extended view: up to f (f+1) more views until one is stable.

**Tests.** Both schedules in `internal/testing/search`, and `TestEachVoterThatRecoversSuspendsTheExtensionOnce`.

## Still open

| Case | State |
|---|---|
| An outage that no status shows, such as the loss of only votes, ends in an extended view of a faulty leader | A wait of about 6 s; `TestPaymentBoundHoldsAfterAnOutageThatLostOnlyVotes` is an expected failure. By calculation it is up to 96 s if the outage lasts for 7 (f+1) views and a Byzantine voter claims a stalled disk; that is the cost of [R3](r3-stalled-voter.md). Voters cannot tell it from a correct leader that needs the extension. Ending the extension at a fast first block was rejected on paper: empty blocks can be fast while those with batches are not, as `TestTimeoutGrowsAlthoughEveryViewCommitsAnEmptyBlock` shows |
| A faulty leader's large blocks lengthen log writes, which slows the quorum clock | From review; not reproduced or changed. The writes are real, and a correct leader needs the same allowance |
| A lane's backlog beyond its share of the obligations | From review; not reproduced or changed. Obliging the leader to all of it lets floods replace correct leaders |

## Independent check

The second absence of one voter brought the fault back; see [R81](r81-second-absence.md), which also describes what remains open.
