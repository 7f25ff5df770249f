# H40: `WriteStatement` failed on a slow link

**Found by** an independent check of the fix for [silent statements](h21-silent-statement.md).

**How it showed.** Over 256 kbit/s, a camt.053 statement of 1,600 payments ended with "the gateway has stopped sending the statement", while bytes were arriving.

**Cause.** The 8 s of silence were measured between cursors, and a part took longer.

**Fix.** Each line restarts that timer, and suspends the resume timeout until the attempt fails.

**Cost.** A gateway that sends a line every few seconds is not left. The size limit of a part and the caller's context bound that.

**Tests.** `TestSlowPartOfAStatementIsNoSilence`.

**Independent check.** The change was read, with no find. No existing test changed.
