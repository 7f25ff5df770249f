# L330: a second `setup join` hid the loss of a replica's votes

**Found by** a review of the set-up code.

**How it showed.** Replicas 0, 1 and 2 of four saved a payment. 0 and 1 were reduced to their keys and descriptors, and `setup join` ran again, against the manual.
Both got a new genesis log. With 2 stopped and 3 started for the first time, they voted without recovery and committed a new block 1. Empty disks would have waited.
With only replica 0 treated so, a peer's counter revealed the rollback.

**Cause.** Only `cluster.toml` and `data/` refused a repeat. Restored keys looked like new ones.

**First fix.** `setup join` ends by adding a comment with the cluster's fingerprint to `descriptor.toml`, and refuses a descriptor that has it. That missed descriptors
from `init`, from an earlier release, and from a backup before the join: it took the absence of a record for proof of a first join.

**Fix.** A first join now needs positive proof, which no copy carries. `setup keys` writes the descriptor's inode number and ctime to `first-join`, and the join removes that file.
Without a match, the genesis log gets a register that marks it as unverified. Such a replica votes only after every voter has answered its probe and claims no certified block.
Once it sees a certified block, it has lost its votes and recovers like an empty disk. The register has no effect after its first vote.

**Rejected.**

- Writing no log, or refusing, without the proof: keys that were moved to their machine by a copy could never form a cluster.
- Applying the new rule to every genesis log: one absent member would keep any new cluster from starting.
- A quorum of answers: in the case above, only the stopped replica 2 differs from a first start.

**Limits.** A rollback of the whole file system to before the join keeps the ctime. Like a copy of `data/` from before the first start, it is an old disk, within the
[limits of detection](../../docs/internals/protocol.md#restarts-old-disks-and-empty-disks). Earlier releases neither write nor honor the register.

**Cost.** If so many firms join from copies that the others are no quorum, a new cluster first orders when all voters run. One such firm that starts late needs a quorum of the others.

**Tests.** `TestSecondJoinsCommitNoOtherFirstBlock` and the valid cases beside it, `TestOnlyTheFirstJoinOfTheOriginalDirectoryIsVerified`, and
`TestRestoredKeysAndDescriptorGetNoSecondGenesisLog`.

**Independent check.** On real processes, clusters from `init` and from the ceremony started with f replicas absent and beside 7ebecb2. So did 40 with copied directories and kills during the first start, and 40 whose joins
were killed and repeated. Two second joins settled no payment, with or without the replica that remembered their votes.
