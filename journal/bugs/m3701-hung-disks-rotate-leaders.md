# M3701: leaders rotated without pause while every disk hung

Found by an independent test of the core, which froze the file systems of running replicas. Release v0.5.0 has it too.

**Symptom.** After 9.1 s in which no replica's log write ended, as on shared storage, the cluster passed about 100 views a second:
5,800 in 70 s, with two log lines for each at every replica. Each replica also reported that its disk was far slower than the others'.
With one healthy disk, 2 views passed in 20 s. Nothing was lost, and payments resumed within a second of the thaw.

**Cause.** A replica compared its own write delay, in full, with claims that were cut to `MaxWriteDelay`. Beyond three times that bound, every
replica was degraded, and handed over each view that it led. A SUSPECT needs no log write, so nothing limited the rate.

**Fix.** Claims count in full too, apart from a bound against overflow. The fastest voter is then never degraded.

**Test.** `TestOnlyADiskThatIsSlowerThanAQuorumDegradesAReplica`. On four processes with all disks frozen for 20 s, no view passed, against 1,063 before.
If the leader's disk stayed frozen after the others thawed, a payment took 0.1 s, as before.

**Cost.** If f voters claim hung disks while the leader's does hang, which is one fault more than f, the leader no longer hands over
after 9.1 s. Only the followers' timeouts then replace it.
