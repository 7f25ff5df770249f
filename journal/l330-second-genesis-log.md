# L330: a second `setup join` hid the loss of a replica's votes

**Found by** a review of the set-up code.

**How it showed.** Replicas 0, 1 and 2 of four saved a payment. 0 and 1 were reduced to their keys and descriptors, and `setup join` ran again, against the manual.
Both got a new genesis log. With 2 stopped and 3 started for the first time, they voted without recovery and committed a new block 1. Empty disks would have waited.
With only replica 0 treated so, a peer's counter revealed the rollback.

**Cause.** Only `cluster.toml` and `data/` refused a repeat. Restored keys looked like new ones.

**Fix.** `setup join` ends by adding a comment with the cluster's fingerprint to `descriptor.toml`, and refuses a descriptor that has it. The error names the files to copy.
The same keys can still join another cluster.

**Rejected.** Writing no log keeps a new cluster from ever ordering. Treating an unused genesis log as lost once blocks exist halts a cluster whose quorum needs a member that starts late.

**Limits.** A descriptor has no comment if it was copied before the join, if `init` or an earlier release completed its directory, or if the join was interrupted in its last step.
Those files, and the answers of peers that hold no counter, equal those of a first start, so no rule can refuse one and accept the other. It is then an old disk, within the
[limits of detection](../docs/protocol.md#restarts-old-disks-and-empty-disks).

**Cost.** One more file replacement at set-up. A firm that deletes its joined files before its first start cannot join again with that descriptor, and starts as after a lost disk.

**Test.** `TestRestoredKeysAndDescriptorGetNoSecondGenesisLog`. `TestNoFailedCallOfAJoinBlocksItsRepeat` sweeps the new calls.
