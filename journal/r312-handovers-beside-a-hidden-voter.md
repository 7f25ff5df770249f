# Open: correct leaders hand over beside a hidden voter with syncs of several seconds

**Found by** the test that found [R310](r310-decaying-write-delay.md), in the simulator. It also shows without the latest fix of [R12](r12-wait-after-outage.md).

**How it showed.** Of four replicas, a mute Byzantine one claims a fast disk, and a correct one syncs in 2 to 2.6 s. Some blocks commit, but no view is stable, and a request waited for over a minute.

**Cause**, as far as it is known. Extended views have timeouts of 32 to 64 s, but their correct leaders hand over after 7 to 12 s. The rule for a stale proposal is the likely trigger. No fix was tried.

**Test.** `TestViewStabilizesBesideAHiddenVoterWithSyncsOfSeveralSeconds`, an expected failure.
