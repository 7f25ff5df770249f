# A replica that started after 2157 went silent when its clock was corrected

Found by an independent test of the core. A replica started with its clock in 2159, and voted. After the correction its peers saw it as unreachable, while `/livez` stayed 200.

From early 2157 on, Go's `time.Now` has no monotonic reading. The loop and the transport measure time since their start, so that time followed the wall clock and became negative.

A replica or gateway now exits with code 1 if the start time of its process has no monotonic reading. The systemd unit restarts it until the clock is correct.
Reading `CLOCK_MONOTONIC` in those two places was rejected: the gateway and the client have the same pattern.

The cost is that such a replica does not vote before the correction. `TestReplicaRefusesAStartWithoutAMonotonicReading` fails without the fix.
On real processes, both commands refused a start in 2159, and the restarted replica was then part of a quorum that paid. A start in 2155 still works.

An independent check saw the test fail without the fix. A real replica refused a start in 2159, and worked after one in 2155.
