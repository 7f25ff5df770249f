# L350 (open): a start with a lost `pruned` file needs space for a segment

**Found by** an independent check of the fix of L280, which caused it.

**How it showed.** With a damaged `pruned` and 16 MiB free, the replica exited with "no space left on device". Before that fix it started.
Nothing was lost: `prune --keep-gib 0` wrote the mark again, and the replica then started.

**Cause.** `forgetReleasedHistory` saves its result in a new segment of up to 32 MiB, and `Open` returns the error.

**Why it is open.** No fix was tried. The error cannot simply be ignored, because `startSegment` has closed the current segment by then.
L280 was worse: it reported history as complete that was not. The repair of a damaged log needs the same space.

**Test.** `TestStoreWithALostPruneMarkOpensWithoutSpaceForASegment`, an expected failure.
