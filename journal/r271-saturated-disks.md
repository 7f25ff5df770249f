# Open: a censor that saturates the disks slows its own deadline

**Found by** a review of the [timing model](timing-model.md), and reproduced in the simulator.

**How it showed.** The leader of four replicas censors one lane and floods its own. A payment waits 0.93 s with disks of 125 MB/s, 1.35 s at 30 MB/s and 6.8 s at 10 MB/s.

**Cause.** The leader's blocks lengthen the followers' log writes, and the quorum clock slows with writes above 42 ms.

| Option, neither of them built | Obstacle |
|---|---|
| Count only the sync time of a small write | A correct leader gives a flood its turns, and causes the same writes. Floods would replace every leader on such disks |
| Suspect a leader that commits much weight past an obligation | A correct leader can have 32 MiB in flight before it, which such a disk needs over 3 s for |

**Test.** `TestPaymentBoundHoldsBesideACensorWhoseBlocksSaturateTheDisks`, an expected failure.
