# L8: a transient read error erased the chunk table

**Found by** an independent test of suspected bugs.

**How it showed.** After one start during which reads of `snapshots/table` returned `EIO`, the table was all zeros.

**Cause.** Loading discarded the count of unreadable disk blocks, and the start rewrote the table from the entries that it had.

**Fix.** The slots of an unreadable disk block are not written, and no page of the existing chunk file is allocated, until a newest
snapshot is saved. Keeping the slots alone would not do: the next checkpoint would overwrite their pages. Refusing the start would need
an operator for one bad disk block.

**Elsewhere.** `EIO` on a chunk erased its entry too. The entry now stays and is read again. A checkpoint writes the chunk to new pages
and replaces the entry within one sector. Manifests and log records already survived a read error.

**Cost.** After such a start, the chunk file may grow by one snapshot.

**Tests.** `TestReadErrorErasesNoSnapshot`, `TestNoFailedCallOfAScrubCheckpointAndPruneLeavesTheLogWithoutASnapshot`.

**Independent check.** The first case holds. A kill during the second checkpoint after the read error found [L50](l50-stale-table-entries.md).
No existing test was changed.
