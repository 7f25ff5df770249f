# R16: a late cluster never enacted a key rotation

**Found by** a review of the timing rules. In a simulation in which every commit took over T/2, a rotation was not enacted in 30 s.

**Cause.** Changes that need no vote waited until no obligation was late, so that faulty leaders cannot restart dissemination at will. That wait had no limit, and a leaked key stayed valid.

**Fix.** Lateness defers such a change for at most 30 T. Changes that were voted on never waited.

**Cost.** A cluster that is always late may have one epoch change every 15 s.

**Test.** `TestKeyRotationIsEnactedWhileEveryCommitIsLate`. Its first version delayed votes by 240 ms, with which obligations were at times not late, and passed without the fix.

## Independent check

A review of the change found no fault. It was not run on real processes, and changed no existing test.
