# L280: freed blocks counted as stored after the loss of `pruned`

**Found by** an independent test with random storage faults.

**How it showed.** After `pruned` was truncated, `history_complete` was true while `verify` failed on a deleted segment.

**Cause.** Summaries list pruned blocks as stored, and only the mark subtracts them. Without it the replica claimed them until the scrub
had read each one, and forgot those findings if it stopped before its next segment. By then a new mark covered a part of them.

**Fix.** If the mark is damaged, or missing together with the first segment, the start drops the blocks without an index file, and reads the
oldest others until 4,096 are readable. It saves the result [in the log](l350-lost-prune-mark-on-a-full-disk.md).

**Rejected.** Summaries without pruned blocks would miss what was pruned since the last one, and pruning selects segments by their differences.

**Cost.** Such a start takes those reads. A valid but outdated mark, or one that is deleted while the first segment exists,
is still found only by the scrub, like other damage. That breaks no promise: no read returns a freed block, `history_complete` covers the damage
that has been found, and the scrub of every start begins with these blocks (`TestOutdatedPruneMarkIsDamageThatTheFirstScrubFinds`).

**Test.** `TestFreedBlocksAreAGapAfterThePruneMarkIsLost`.

**Independent check.** On a log that 7ebecb2 had pruned, the mark was deleted, emptied and overwritten in turn: the replica kept its votes, and `verify` passed after the next `prune`. A nearly full disk showed L350.
