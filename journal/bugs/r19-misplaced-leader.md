# R19: a misplaced leader handed over to the wrong successor

**Found by** a review of the pacemaker. In a simulation, the move to a central site took two view changes, 3 s apart.

**Cause.** If the leader was the first to see a quorum for a better placed one, it suspected every view up to that one's. The others took that as a handover, and ended only the current view.

**Fix.** The leader only joins the others' SUSPECTs. There is no known cost.

**Test.** `TestMisplacedLeaderThatLearnsOfTheQuorumFirstCausesOneViewChange`.

## Independent check

A review of the change found no fault. It was not run on real processes, and changed no existing test.
