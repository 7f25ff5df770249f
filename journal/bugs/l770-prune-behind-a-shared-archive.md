# L770: a scheduled `prune` failed on a replica that was a few blocks behind

**Found by** the independent check of the fix of [L642](l642-prune-before-state-transfer.md), which caused it.

**How it showed.** Four replicas shared an S3 archive. After another member's `archive`, `prune` exited with 1 on a stopped replica, and on a paused one
that was 18 blocks behind. Release 7ebecb2 exited with 0.

**Cause.** Any file beyond the log's end counted as the sign of a restore, including another member's.

**First fix.** The run failed only if the replica's own catalog listed blocks beyond its log. A replica verifies only blocks that it has executed, so lag cannot cause that.
After a restore whose signed catalog was absent or no newer than the backup, an early `prune` then only warned.

**Fix.** A log that ends before the archive is no error: the running replica completes the prune, as [L642](l642-prune-before-state-transfer.md) describes.

**Tests.** `TestPruneSucceedsOnAReplicaBehindASharedArchive`. On real processes, the cases above exit with 0.

**Independent check** of the first fix. The test fails without it.
On real processes, `prune` exited with 0 beside `archive` under load, after SIGKILL, during restarts and during a state transfer behind a shared archive.
