# R24: a peer's distance outlived an outage

**Found by** a review of a discarded branch, which had corrected it in passing.

**How it showed.** After an outage that ended on a longer route, the replica kept the earlier distance.

**Cause.** Samples from before the outage still counted.

**Fix.** The distance follows the route after an outage.

**Cost.** None was measured.

**Tests.** `TestDistanceFollowsALongerRouteAfterAnOutage`.
