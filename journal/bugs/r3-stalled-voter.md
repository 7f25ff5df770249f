# R3: a leader that was never replaced beside a slow disk

**Found by** an independent test of rejoins and progress.

**How it showed.** Of four replicas, the leader's disk hung and another voter's syncs took 1.1 s. Nothing committed for the 60 s observed.

**Cause.** A replica whose sync takes a second says that it does not vote, which is meant for operators and for the choice of relays. It does vote. The quorum
clock read the same flag and stood, and the hung leader found no quorum with which to compare itself, so it did not hand over.

**Fix.** The clock, the estimates and the comparison count a voter whose status shows a stalled log. Its write delay no longer decays below the stall between two
syncs, so the status says both things at once, with no new field. The clock then runs at the speed of that disk. The flag keeps its meaning for monitoring.

## Other claims

The test was extended to a mute Byzantine leader with three claims, which also suspects every other leader.

| It claims | Before | Now, in the simulator |
|---|---|---|
| Not to vote | Never replaced | A request waits 29 s, mostly for the deadline at that speed |
| A hung disk | Not run | 29 s |
| To vote, with a fast disk | **205 views and no commit in 2 minutes**, also after the first fix | 12 s, and the view then stays |

The third claim hides the slow voter from the quorum rank, and three doublings of the timeout are too few for a view change with such syncs. The extension now grows
up to what the slowest voter's status calls for. A Byzantine voter can claim that too, but each doubling still needs f+1 failed views, and the
[return of an absent voter](r12-wait-after-outage.md) removes the further doublings.

The remaining conditions of the clock hold whenever a quorum of correct voters is connected, since no rank at a quorum depends on the others.

**Cost.** With more than f hung disks, views now change about once a minute by calculation, instead of never. A stalled voter of an earlier build counts only while its
reported write delay is a second or more.

**Tests.** `TestLeaderWithAHungDiskIsReplacedBesideAStalledVoter`, `TestMuteLeaderIsReplacedBesideAStalledVoterWhateverItClaims`.

## Independent check

On real processes, the hung leader was replaced with one or two replicas of 7ebecb2 (gaps of 3 to 14 s), and beside syncs of 3 and 6 s (20 and 38 s).
The check found [R80](r80-pausing-voter.md) and [R81](r81-second-absence.md). `judge_test.go` only gained an argument, and is as strict.
