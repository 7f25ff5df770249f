# Open: a flood and a false rejoin limit correct origins to less than the standard load

**Found by** an independent test of the [headroom for a rejoin](r9-headroom-for-a-rejoin.md), which caused it. In a unit test with 31 voters, faulty lanes commit 40 MiB/s, and one voter
claims a late rejoin. An origin with a tenth of the standard load then admits 27% of it. It was not shown on real processes.

**Cause.** The total rate includes faulty lanes, which obey no limit. Each correct origin scales its own rate by 5 MiB/s over that total, down to half of an equal share.
The voter's budget bounds the time: 30 s, then 1 s in each minute. Requests wait, and none is lost.

| Option, neither of them built | Obstacle |
|---|---|
| Leave the f heaviest lanes out of the total | A real peak through a few origins would get no limit |
| Never limit an origin below its standard load | One origin may carry most of that load, so all of them together would exceed 8 MiB/s, at which rejoins failed |

**Test.** `TestFloodAndFalseRejoinLeaveAnOriginItsStandardLoad`, an expected failure.
