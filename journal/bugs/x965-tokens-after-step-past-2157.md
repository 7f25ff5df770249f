# A gateway stopped reading its token files after its clock stepped past 2157 and back

Found by an independent check of [R950](r950-fences-after-step-past-2157.md). A gateway's clock stepped to 2159 for 2 s. After the correction, new and
rotated secrets got 401, and a deleted token file still granted access. Revocations worked. During a second such step, calls got 503.
The code before the fix of R950 had the same 401s, and a step to 2155 passed.

A time taken after 2157 has no monotonic reading. After the correction, the authenticator's `loadTime` was 132 years in the future, so the loaded
tokens counted as current, and the next reload waited that long for `minReloadInterval`.

The load time and the instants that are compared with it now come from `wallclock.GetMonotonicTime`. No format changes.
`TestLoadTimeIsMonotonicWhenTimeNowIsNot` fails without the fix. It cannot step the clock, so it asserts the monotonic reading. On real processes, the
original case passed with the fix in one run, and three runs with repeated steps and ten takeovers each had no such 503.

**Independent check.** Its test and its case fail without the fix. On real processes, overlap, expiry and revocation were correct across clock steps of 2 s to a year. The check found [X970](x970-expired-secret-after-a-kill.md).
