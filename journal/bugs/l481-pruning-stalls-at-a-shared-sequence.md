# L481: pruning stopped above its size if two segments began with the same sequence

**Found by** tracing a failure of the script of [L11](l11-abandoned-backfill.md).

**How it showed.** The log stayed at 217 MiB although pruning starts at 192. As in [L480](l480-history-above-the-last-commit.md), a backfill ran at three quarters of its rate and wrote
archive files of two blocks each.

**Cause.** `MeasureLog` named the sequence before the oldest one of the last segment that fits. If a block and its results lie in two segments, and the second does not fit, that frees nothing.

**Fix.** The named sequence is at least the oldest one of every segment that does not fit.

**Cost.** None.

**Test.** `TestPruningReachesItsSizeWhenSegmentsShareTheirOldestSequence`.

**Independent check.** The test fails without the fix. The real runs are those of [L480](l480-history-above-the-last-commit.md).
