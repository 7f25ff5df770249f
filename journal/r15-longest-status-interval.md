# R15: a status interval of half the timeout

**Found by** an independent test of rejoins. With `base_timeout` 500 ms and `status_interval` 250 ms, an idle cluster never replaced a silent leader, and healthy replicas refused requests at times.

**Cause.** A peer was reachable for half a timeout, exactly one interval. Each lapse restarted the measurement of silence.

**Fix.** A peer is reachable for at least 2.5 intervals, as with the defaults. The limit of 0.4 T on silence made the same assumption, and was below one interval; silence now counts from
the excess of the interval over T/5. Refusing the parameters would have stopped clusters that have them.

**Cost.** None with the defaults. With these parameters a lost quorum is noticed after 625 ms.

**Test.** `TestLongestStatusIntervalKeepsTheQuorumAndDetectsASilentLeader`.

## Still open

History requests to a leader with an uplink of 2 Mbit/s raise the p99 sixfold, against the search's bound of 1.5. `p99_slow_uplink.json` is an expected failure.
