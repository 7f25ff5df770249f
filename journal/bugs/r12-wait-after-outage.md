# R12: a faulty leader inherited the timeout of an outage

**Found by** the [schedule search](../search-bounds.md).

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

## An outage that no status shows

If only votes are lost, no voter is seen to recover, and a faulty leader keeps its extended view. Two assumptions made that view longer than any correct leader needs.

| Assumption | Correction | Simulated wait | Test |
|---|---|---|---|
| The deadline of 1.5 T doubles with the timeout | A correct leader of such a view inherits expired obligations, and must commit within its turn of 0.6 timeouts. The deadline grows by only as much | 6.1 s, now 3.0 | `TestPaymentBoundHoldsAfterAnOutageThatLostOnlyVotes` |
| Any voter's stalled disk calls for the further doublings of [R3](r3-stalled-voter.md) | The leader's own does not, since another leader can replace it | 96.1 s, now 3.0 | `TestLeaderGainsNoExtensionByClaimingAStalledDisk` |

**Cost.** One slow commit ends a view with three doublings after 2.85 s in place of 6. The limit for sustained lateness is unchanged.

## What was open in v0.4.0

With f above 1, an accomplice can claim the stalled disk. After three minutes of lost votes at seven replicas, a payment waits 38.9 s, where it had waited 96.1.
`TestPaymentBoundHoldsAfterALossOfVotesBesideAClaimOfAStalledDisk` is an expected failure, with a shorter outage. Without such a claim, the view adds 2.1 s to f faulty leaders in a row.

No rule on these observations can meet both the bound and R3. If the claim is true and f other voters withhold their votes, every commit needs several syncs of 3 s, so a follower must at some point wait that
long for a correct leader. It sees the same statuses and failed views if the claim is false, votes were lost until now, and the leader withholds the certificate.
Ending the extension at a fast first block was rejected on paper: a faulty leader can delay that block, and faulty voters can vote for only that one.

Limiting every view to three doublings was tried. That test then passes, and all five cases of a hidden slow voter fail, one with nothing saved in two minutes.

A repeated absence is no better evidence. The voter that returns may be Byzantine, beside f − 1 that hide the slow one. If each return ended the extension, nothing would commit, so some return must be ignored.
Followers could tell the cases apart only from the quorum's own VIEW-CHANGEs, proposals and votes, which they would have to receive and forward to the leader. That is another protocol.

The two cases from review are now reproduced, as [R271](r271-saturated-disks.md) and [R272](r272-backlog-of-a-lane.md).

## Independent check

The second absence of one voter brought the fault back; see [R81](r81-second-absence.md), which also describes what remains open.

A second check ran the shorter deadline beside a hidden slow voter in the simulator. It worsened [R310](r310-decaying-write-delay.md), which is fixed. The case of R3 passes on real processes.

## Resolution

Claims no longer lengthen a view, and the suspension is gone; see [the new backoff](../view-timeout-backoff.md). The test with an accomplice is an ordinary one, with a wait of 3.0 s.
What remains has [a bound](../inherent-timing-bounds.md#after-failed-views), and is open as [R1201](../timing-review.md#findings).
