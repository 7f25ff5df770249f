# Open: faulty leaders order a lane's backlog one share at a time

**Found by** a review of the [timing model](timing-model.md), and reproduced in the simulator. [The bounds](../docs/timing.md#bounds) state it as an exception.

**How it showed.** Of 31 replicas, ten faulty leaders in a row each have a backlog in their own lane. A payment that is admitted behind a full lane waits 6.6 s.

**Cause.** Lanes with a backlog share one block of obligations, so each 380 KiB of that lane gets a new deadline. Only the score ends the first view.

| Option, neither of them built | Obstacle |
|---|---|
| Count the age of the whole backlog | A flood's backlog is always old, so a correct leader would have 0.3 s for each 4 MiB, which needs 112 Mbit/s |
| Give no share to a lane that cannot be ordered, as in the test | Real floods take the same shares |

**Test.** `TestPaymentBoundHoldsBehindTheBacklogOfALane`, an expected failure.
