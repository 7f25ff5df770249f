# L770: a scheduled `prune` failed on a replica that was a few blocks behind

**Found by** the independent check of the fix of [L642](l642-prune-before-state-transfer.md), which caused it.

**How it showed.** Four replicas shared an S3 archive. After another member's `archive`, `prune` exited with 1 on a stopped replica, and on a paused one
that was 18 blocks behind. Release 7ebecb2 exited with 0.

**Cause.** Any file beyond the log's end counted as the sign of a restore, including another member's.

**Fix.** The run fails only if the replica's own catalog lists blocks beyond its log. A replica verifies only blocks that it has executed, so lag cannot cause that.
The log is read again after the catalog, because a running replica extends both.

**Cost.** After a restore whose signed catalog is absent or no newer than the backup, an early `prune` only warns.

**Tests.** `TestPruneSucceedsOnAReplicaBehindASharedArchive`. `TestPruneBeforeTheStateTransferFailsUnlessItPrunes` had modelled a restore as mere lag; it now
restores a log, with the same assertions. On real processes, the cases above exit with 0, and that of L642 still exits with 1.

**Independent check.** The new test fails without the fix. The changed test is as strict: it fails if `prune` never reports the restore, and if it does so after pruning.
On real processes, `prune` exited with 0 beside `archive` under load, after SIGKILL, during restarts and during a state transfer behind a shared archive, and with 1 after a restore.
