# A fetch may not end on a link below 26 KB/s

**Found by** tests of the fix for [R960](r960-lost-requests.md), in the link model only. That model has an unlimited queue.

**How it showed.** Among four replicas, 1 and 2 MB at 15, 20 and 25 KB/s were incomplete after 30 times the link's time. At 30 KB/s, 6 MB took 1.15 times the link's time.

**Cause.** This is what remains of [R20](r20-expired-requests.md). The loss timeout assumes a rate of at least 32 KiB per 1.25 s, so expired requests are repeated at 26 KB/s.
The queue of a slower link grows until each response arrives over 10 s after its request expired, and is ignored.

**Attempt, not kept.** With an eighth of that lowest rate, 6 MB at 15 KB/s took 1.04 times the link's time, and the package's tests passed. It was not run in the simulator.
It only moves the threshold. Losses also lower the measured rate, so lost requests on a fast link could occupy the window up to eight times as long, which is the cause of R960 and [R961](r961-lost-probe.md).

**Test.** `TestFetchEndsOnALinkBelowTheLowestAssumedRate` is expected to fail.

**Fixed since** by [measuring the progress of connections](../progress-timeouts.md). The test is now an ordinary one.
