# A large lost request still delays the next probe

**Found by** tests of the fix for [R960](r960-lost-requests.md), in the link model only.

**Cause.** If requests to more than f peers are lost and the measured rate is low, the next probe waits up to 40 s for each MiB of the last request.
A reconnection, or a peer that becomes unreachable, ends the wait. The scheduler sees only whole responses, so it cannot distinguish a lost request from a response on a thin link.

**No fix was built.** A shorter wait sends copies faster than a thin link delivers them, as in [R20](r20-expired-requests.md). The transport would have to report partial responses.

**Test.** `TestLostProbeDoesNotDelayARejoinBeyondItsBound` is expected to fail.

**Fixed since** by [measuring the progress of connections](../progress-timeouts.md). The test is now an ordinary one.
