# R25: acknowledgments could fill a thin link

**Found by** a review of a discarded branch, which had corrected it in passing.

**How it showed.** In a simulated schedule, no batch arrived beside them for 40 s.

**Cause.** They grow with the backlog.

**Fix.** They are spaced by their size while the link has a queue.

[R7](r7-duplicates-on-full-links.md) has the attempts and the cost.

**Tests.** `TestAcknowledgmentsOfABacklogLeaveRoomOnAThinLink`.
