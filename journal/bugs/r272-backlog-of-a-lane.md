# R272: faulty leaders order a lane's backlog one share at a time

**Found by** a review of the [timing model](../timing-model.md), and reproduced in the simulator. [The bounds](../../docs/internals/timing.md#bounds) state it as an exception.

**How it showed.** Of 31 replicas, ten faulty leaders in a row each have a backlog in their own lane. A payment that is admitted behind a full lane waits 6.6 s.

**Cause.** Lanes with a backlog share one block of obligations, so each 380 KiB of that lane gets a new deadline. Only the score ends the first view.

**Attempt.** Making every acknowledged batch an obligation passes the test. It also lets faulty origins replace a correct leader. Four of 13 simulated replicas sent 50 MiB behind a gap in their lanes, and then
filled the gap. A leader that handles 50 MB/s, many times the standard load, was replaced, and the cluster reached view 4. With shares, or at 75 MB/s, it stayed in view 1. The change was removed.

The two cannot be told apart by the lane's wait. A correct leader serves lanes in turns, so it orders a lane of 3 MiB only together with as much of each of ten flooded lanes. The bound leaves it 0.75 s for those 33 MiB, and a
deadline that allows for a slower correct leader allows as much for a faulty one. Giving no share to a lane that cannot be ordered would only change the test, since real floods take the same shares.

A client with the default timers sends its request to another origin meanwhile. The test disables those timers.

**Test.** `TestPaymentBoundHoldsBehindTheBacklogOfALane`, an expected failure.

**Resolution.** The behavior is unchanged. It is a [stated bound](../inherent-timing-bounds.md#a-lanes-backlog-r272), which the test now requires.
