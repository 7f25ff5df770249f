# R18: a session waited for requests that had been refused

**Found by** a review of sessions under overload.

**Cause.** After a change of origin, a session postpones resending for up to 2 s while the previous origin delivers. It counted every signed request as held there, also those that were refused or never sent.

**Fix.** It counts only those that were sent and not refused. There is no known cost.

**Test.** `TestRefusedRequestsAreNotAwaitedFromTheOriginThatWasLeft`.

## Independent check

A review of the change found no fault. It was not run on real processes, and changed no existing test.
