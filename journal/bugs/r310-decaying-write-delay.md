# R310: no commit beside a hidden voter with syncs of under a second

**Found by** an independent test of the fix of [R12](r12-wait-after-outage.md), which ran the case of [R3](r3-stalled-voter.md) with other sync times. It was not shown on real processes.

**How it showed.** Of four simulated replicas, a mute Byzantine one claims a fast disk, and a correct one syncs in up to 650 ms. Nothing committed in two minutes and 185 views, before and after that fix.
With 900 ms, 41 requests took until view 90 before it and 834 after it.

**Cause.** The extension was limited at each tick to what the latest statuses called for. A write delay of under a second decays between two syncs, so each further doubling was lost before a leader could use it.

**Fix.** The limit follows each voter's peak over the last 20 to 40 T. With syncs of 150 ms to 1.3 s, the view is now stable from view 15 at the latest, and the first request waits at most 12 s.

**Cost.** Further doublings can outlast a slow disk by 20 s, if that voter's recovery has already suspended the extension once. A faulty voter gains nothing, since it could always repeat its claim.

**Test.** `TestViewStabilizesBesideAHiddenVoterWhoseWriteDelayDecays`.
