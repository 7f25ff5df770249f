# A large lost request still delays the next probe

**Found by** tests of the fix for [R960](r960-lost-requests.md), in the link model only.

**Cause.** If requests to more than f peers are lost and the measured rate is low, the next probe waits up to 40 s for each MiB of the last request.
A reconnection, or a peer that becomes unreachable, ends the wait. The scheduler sees only whole responses, so it cannot distinguish a lost request from a response on a thin link.

**No fix was built.** A shorter wait sends copies faster than a thin link delivers them, as in [R20](r20-expired-requests.md). The transport would have to report partial responses.

**Test.** `TestLostProbeDoesNotDelayARejoinBeyondItsBound` is expected to fail.

**Fixed since** by [measuring the progress of connections](../progress-timeouts.md). The test is now an ordinary one.

## Minutes of loss

What remained was recorded as a pause of 14 s after two minutes in which servers drop every request while a faulty peer trickles bytes. **It was worse:** after 290 s the fetch did not resume within
five more minutes. Lost probes count as queued behind the trickle, so they are never abandoned, and in the end every peer had its four requests.

The wait for a probe now grows only to 7 s. That alone passed the old test, and made the permanent stall come after about two minutes, which a test of every phase of the wait showed. So a probe also
disregards the timed-out requests of a peer that sends nothing. `TestFetchResumesAfterALongLossBesideAPeerThatTricklesBytes` now takes 0.5 to 6.5 s for nine lengths of the loss.

**Cost.** A link that completes no response for 70 s gets about 13 probes in place of 11.
