# L110: an old `head` over a pruned log deleted that log

**Found by** an independent check of the fix of [L1](l1-restore-leftovers.md), which caused it.

**How it showed.** Only `head` was restored, naming segment 2, over a log with segments 4 and 5. The next start deleted both. 7ebecb2 kept them.

**Cause.** Recovery follows successors from `head`. A pruned or damaged segment ends that walk, and everything above it counted as a leftover.

**Fix.** Only a walk that ends without damage proves leftovers. Otherwise the log continues from the highest segment, with lost votes, as it does
without a `head`. The exception is a log that has committed beyond that segment.

**Rejected.** Merging the blocks of all leftovers into the log would read the whole newer log at the start.

**Limits.** A copy that had also replaced the backup's newest segment still discarded the newer log, and a kept log used the backup's index. The fix of [L331](l331-interrupted-restore.md) covers both.

**Test.** `TestPartialRestoreDeletesNoNewerLog`, which includes an I/O fault sweep.

**Independent check.** An interrupted restore, a damaged backup, and an old `head` with damage at offset 10 or 70 of the highest segment all end in a history that
`verify` accepts. No existing test changed.
