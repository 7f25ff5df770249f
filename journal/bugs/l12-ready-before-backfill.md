# Disks that were replaced in turn lost history although every replica was ready

Found by an independent test of suspected losses. After 700,000 payments, each `data/` was erased once all replicas were ready. The oldest blocks had no copy left.

A replica was ready as soon as it voted, long before its backfill ended. It is now not ready while it has yet to fetch a block that fewer than a quorum of voters claim. When all
are ready, every such block has a quorum of copies, so one more loss leaves enough.

Two designs were dropped before they were built. Waiting for `history_complete` makes a replica unready for hours after one harmless loss, or for one damaged block. Waiting while
any range is scarce makes every replica unready, and for ever if the range has no copy. A block that no reachable voter claims therefore does not count: its holder is down, and so not ready itself.

Cost: a replica that backfills is unready while its blocks are scarce, for example while a second of four replicas is down. It votes and serves meanwhile. Readiness does not cover
an archive on the replaced disk; `--can-replace-disk` does.

Tests: `TestRollingDiskLossesOfReadyReplicasKeepHistory`, `TestConditionsMarginAndReadiness`.

**Independent check.** After all peers had pruned, an empty disk was unready only until it had fetched the blocks,
both from the one remaining archive and with a shared archive and `keep_gib`.
