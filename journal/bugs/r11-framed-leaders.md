# R11: correct leaders replaced beside Byzantine replicas

## An origin that renews its incarnation

**Found by** an independent test of Byzantine replicas. One origin had 16 correct leaders replaced in 30 s.

**Cause.** It gave the followers a batch, which became an obligation, and the leader the first batch of a higher incarnation every 20 ms. The leader had no use for the lower
one. The followers asked for the higher one, which would have ended the obligation, but the newest was always too young to be served.

**Fix.** A batch that supersedes the requested incarnation is served at any age: the peer has already waited for its push. Making the leader fetch the lower incarnation was
rejected on paper, because the origin can treat other correct voters alike, and the leader then never gets a quorum's acknowledgments.

**Test.** `TestOriginThatRenewsItsIncarnationAtTheLeaderDoesNotHaveItReplaced`.

## A distant voter that near Byzantine ones make necessary

**Found by** a review of the tests that 13dcc73 weakened. Both are back as they were:
`TestLeaderIsNotSuspectedForTheDistanceOfAVoterThatEveryQuorumNeeds` and `TestDistantVoterFetchesAMissingBatchAsSoonAsANearOne`.

| Cause | Fix |
|---|---|
| Commits met the deadline but were always late, so the score expired | The score allows three round trips to the most distant follower, beyond the distance of a quorum. The deadline, and so the bound of 4.83 s, is unchanged |
| The distant voter waited its own round trip for a missing batch | A batch trails its proposal by at most a round trip from the leader to a relay. The wait follows the distances that the leader reports, which can only shorten it |

**Wrong guess.** The allowance first followed the signers of the last commit certificate, as proof that the distant voter is needed. Replicas form different certificates, and
those without that signer still suspected the leader.

**Cost.** A follower that claims to be distant lets a faulty leader delay requests up to the deadline, about 0.85 s instead of 0.35 s, and keep its view. No follower can tell that
from a needed distant voter. If commits exceed the deadline itself, leaders are still replaced until a view is extended: 3.6 s in one simulation of 13 replicas with a voter 400 ms away.

## Floods

The occasional replacements in `liars-lane-abuse` were not reproduced after these changes, so their cause is unknown. Twelve simulations of its behaviors, with 7 and 16 replicas and round trips
of 2 to 40 ms, had no view change, and the scenario passed once with 10 replicas at a tenth of its load. It was not run with 31.
[R2](r2-overfilled-lane.md) removes work that its empty batches caused, and SUSPECTs now [expire](r14-needless-suspects.md).

## Independent check

Both distant-voter tests have their delay and limit from before 13dcc73 again, which makes them stricter. Floods with 31 replicas were not run.
