# R172: a flood and a false rejoin limited correct origins to less than the standard load

**Found by** an independent test of the [headroom for a rejoin](r9-headroom-for-a-rejoin.md), which caused it. In a unit test with 31 voters, faulty lanes commit 40 MiB/s, and one voter
claims a late rejoin. An origin with a tenth of the standard load then admits 27% of it. It was not shown on real processes.

**Cause.** Each origin scaled its own rate by 5 MiB/s over the total, which assumed that the whole total is correct load. The halving for a voter that is merely behind made the same
assumption, and had no limit in time.

**Fix.** An origin computes its max-min fair share of 5 MiB/s, which is its limit in a late rejoin and the floor of the halving. The f heaviest other lanes count for 1/n each, whatever
they send. The others are at most the correct lanes, and share at least 3.5 MB/s, against a standard load of 3.12. Rates are means over 5 s, because a faulty leader can make any half second a burst.

| Option | Result |
|---|---|
| Keep scaling, by a total without the f heaviest lanes | By calculation, a Zipf peak of 31 origins keeps 9 MB/s, at which rejoins had failed |
| Lift the limit if the total does not fall | Rejected on paper: a flood can obey the limit |
| Always discount the f heaviest lanes | A peak through f+1 origins keeps 3.5 MB/s at each. So all lanes count once the remaining ones exceed 6 MiB/s, which proves that correct load is at a peak |

**Cost.** A peak through at most f+1 origins, each below 6 MiB/s, falls only to about 3.5 MiB/s at each. None of them can tell it from its own standard load, with a backlog, beside f floods.
In a proven peak, floods take an equal share for each lane, so a few correct origins can then get less than the standard load.

**Tests.** `TestFloodAndFalseRejoinLeaveAnOriginItsStandardLoad`, `TestTenFloodsAndAFalseLagLeaveTheStandardLoadInAnyDistribution`, and `TestLateRejoinLimitsAPeakInAnyDistribution` for the valid case.
The original case of R9 took 3.9 s in one run on three cores, whose peak may have been too low for the limit to apply.

**Independent check.** A reading found no fault, and the changed tests are as strict as before. No rejoin at the peak was run on real processes.
