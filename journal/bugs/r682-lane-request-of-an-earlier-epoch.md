# R682: a lane request of an earlier epoch delayed later fetches

**Found by** an independent check of [R512](r512-framed-leaders.md), in the simulator. It was not shown on real processes.

**How it showed.** On healthy links, a Byzantine origin hid a batch from the leader just before an epoch change, and another just after it. The second was ordered after 0.55 s, against 0.29 s
otherwise and 0.44 s in the [bounds](../../docs/internals/timing.md#bounds).

**Cause.** A request or response that crosses an epoch change is dropped, but the requester kept waiting for it. Its age counted towards the queue allowance, and that peer was not asked again for a timeout.

**Fix.** A new epoch ends every wait for a lane response. Measured delays remain.

**Cost.** None measured.

**Test.** `TestLaneRequestOfAnEarlierEpochDelaysNoFetch`. Without the fix, 3 of its 25 offsets fail.

**Independent check.** The test fails without the fix. On real processes, 48 key rotations under load beside a distant rejoiner caused no view change. No Byzantine origin took part.
