# An unmounted volume stopped checkpoints unreported

Found by an independent test of monitoring. A gateway published through the link `archive`, whose volume was then unmounted. No problem appeared in 30 intervals.

Every error of the volume check meant "no location is configured", which is no failure. That now holds only if the path is absent or on the outbox's file system, and has never been on another
during this run. A link without a target, a read error, a stall and an emptied mount point raise `gateway_checkpoint_failing`.

[M641](m641-volume-unmounted-at-start.md) extends this to a restart. The fix has no cost.

Tests: `TestArchiveLinkWithoutItsVolumeIsACheckpointProblem`, `TestSharedFileSystemIsAFailureOnlyAfterAnUnmount`.

## Independent check

The first case passes, and a review found no further fault. No existing test had changed.
