# M443: `history_complete` was true on an empty disk

**Found by** an independent test of the operator's tools.

**How it showed.** A replica with an empty disk and blocked links reported complete history with no block. The runbook keeps a moved `data/` only until that flag is true.

**Cause.** The flag looked for gaps below the last executed block, and an empty log has none.

**Fix.** It is also false while a replica that has lost its votes, or may have, has not caught up. An intact disk reports as before, even without a quorum.

**Cost.** None.

**Test.** `TestHistoryOfAnEmptyDiskIsIncompleteUntilItHasTheBlocks`.

**Independent check.** The first case passes on real processes. A restored old disk still reports complete history until a peer reveals the rollback; that was only read.
