# R681: feigned recoveries delay a stable view beside a hidden voter

**Found by** an independent comparison of the [bounds](../../docs/internals/timing.md#bounds) with those of 7ebecb2. It was shown in the simulator only.

**How it showed.** Of 13 replicas, four withheld their votes beside a voter with syncs of 200 ms. Every 40 s, one more of them began to claim that it votes. The last view was 45, against a bound of 41.
With that claim from the start, it was 25.

**Cause.** The fix of [R12](r12-wait-after-outage.md) suspends the extension for f+1 views at each voter's recovery, and only that voter's status shows a recovery.

**Attempt.** Without the suspension, a recovery only limits the extension to three doublings. This test then passes, as do both schedules of R12 and the test of [R81](r81-second-absence.md).
It was not kept, and not tested further, because it widens R12: after any absence of a needed voter, a faulty leader could keep an extended view. By calculation that adds 2.1 s to a payment's bound.

**Test.** `TestViewStabilizesBesideAHiddenVoterDespiteFeignedRecoveries`, an expected failure.

**Resolution.** [The new backoff](../view-timeout-backoff.md) reads no claim of a recovery. The first stable view is 20, and the test is an ordinary one.
