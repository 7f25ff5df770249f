# L446: a declared offline gap stayed open if the backfill reached it first

**Found by** an independent test of the operator's tools.

**How it showed.** A restored replica fetched every online block from its peers. The rest of its gap was offline and declared, but `history_complete` stayed false and `verify` failed.

**Cause.** A stalled gap was abandoned only after the blocks behind it had been pruned, which takes `keep_gib` of new log. The other rule needs a readable file inside the gap.

**Fix.** A verified file of later blocks is enough. The declaration and the minute without progress are still required.

**Rejected.** Closing such a gap at once would also give up a damaged block within `offline_through` before any peer was asked.

**Cost.** The gap closes a minute after the backfill stalls.

**Test.** `TestDeclaredGapClosesWhileTheArchivedBlocksAfterItAreStillInTheLog`.

**Independent check.** The first case passes on real processes, with an old and with an empty disk.
