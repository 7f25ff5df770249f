# H21: `WriteStatement` waited 60 s for a paused gateway

**Found by** a second independent test of the clients.

**How it showed.** The documented limit is 15 s without progress.

**Cause.** Those 15 s began only after 45 s of silence had ended the attempt.

**Fix.** They count from the last progress, and 8 s of silence after a cursor end an attempt. Time in the caller's writer does not count.

**Cost.** A gateway that stalls for 8 s is left, where it had 45.

**Tests.** `TestSilentStatementIsResumedWithinTheResumeTimeout`.

**Independent check.** A working gateway behind [a slow link](h40-slow-statement.md) was taken for silent.
