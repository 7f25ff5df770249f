# The uplink pacer took jitter for a queue

**Found by** an independent test of rejoins. With 0 to 20 ms of jitter in each direction, two needed replicas took 24 to 30 s for 7.2 MB each,
and their servers sat at the lowest bulk rate of 256 KiB/s. a4ee3aa, which has no [pacer](../uplink-pacing.md), took 1.6 s.

**Cause.** A probe was late above the lowest round trip plus a quarter plus 5 ms. With jitter most probes are, at any rate. The lowest round trip
also outlived an outage of any length, so every probe of the first 2 s was late if the outage ended on a longer route.

**Fix.** The allowance includes twice the jitter, the mean difference of consecutive round trips. The estimate rises only by samples from times at
which bulk traffic is idle or near its lowest rate: delay that remains then is not the pacer's doing. A baseline whose last window has no sample starts anew.

| Attempt, in the model of `pacer_test.go` | Result |
|---|---|
| Absolute differences at the lowest rate | The pacer's own queue drains at that rate, and counted as jitter. Every thin link then kept a queue of 100 ms |
| Increases only, against any previous sample | The same on two of the links |
| Increases between two samples at exactly the lowest rate | Jitter of 50 ms that begins during a transfer left 4.4 of 100 Mbit/s: the estimate stopped growing as soon as the rate rose |
| The same up to 512 KiB/s (chosen) | 12 Mbit/s in the first 10 s of that case, then 83 |

**Elsewhere.** The fetch window made [the same assumption](r5-slow-connections.md). The estimator takes the lowest of four round trips, and a replica is
degraded only 100 ms beyond three times the others' delay.

**Cost.** None without jitter. With it, the queue during a transfer grows by about its range: the p99 is 53 ms in place of 21 at 20 ms of jitter.

**Tests.** `TestJitterIsNotTakenForAQueue` (2.2 Mbit/s before, 83 after) and `TestLongerRouteAfterAnOutageIsNotTakenForAQueue` (8 and 81). The original case takes 1.8 s.

**Independent check.** The original case took 3.0 s in one run on real processes.
