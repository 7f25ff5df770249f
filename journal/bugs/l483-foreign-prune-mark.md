# L483: the `pruned` file of another store deleted unarchived history

**Found by** a review of the limits of [L6](l6-foreign-snapshots.md).

**How it showed.** In a storage test, only `pruned` was copied from another cluster's directory. The next pruning deleted 28 segments that no archive held.

**Cause.** Pruning frees everything that the mark covers, to finish an interrupted run, and the mark names no store.

**Fix.** Of the blocks that the mark already covers, pruning frees only those that the catalog has verified or `offline_through` covers. The others are reported as `archive_incomplete`,
and are readable again once the file is deleted.

**Rejected.** A cluster ID in the mark would make it unreadable for a running replica of an earlier release, and marks without one must still be accepted.

**Cost.** The rest of an interrupted pruning waits until its files are verified, if the catalog was lost.

**Test.** `TestPruneMarkOfAnotherStoreFreesNoUnarchivedBlock`.

**Independent check.** A real replica with another replica's mark and `keep_gib` reported `archive_incomplete`. After `archive`, `prune` and the deletion of the mark, `verify` passed from block 1.
