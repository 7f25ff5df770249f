# L6: another cluster's snapshot was loaded

**Found by** an independent test of suspected bugs.

**How it showed.** With the `snapshots/` of a rehearsal cluster, a replica claimed to vote and exported that cluster's balances.

**Cause.** Only `head` and the segments named their cluster.

**Fix** (`internal/storage/snapshotowner.go`). Each table entry holds the first 8 bytes of the cluster ID, in what was padding, so the
format version stays. Another cluster's tag refuses the start, `verify` and `prune`. A snapshot without tags counts only if the log
holds its block or that block's child; another hash there refuses the start. With no evidence either way, it is not loaded, signed or used
for pruning, and is deleted once a snapshot is saved. An untagged genesis snapshot is not loaded; the state comes from the accounts file.

**Rejected.** An owner file in `snapshots/` would survive a copy of an older release's foreign files over it. The log alone cannot
confirm a snapshot directly after a transfer.

**Elsewhere.** `epochs/` was read without a signature check, so the first proof is now verified against genesis. Index entries and
records are salted. `pruned` names no cluster, which was [L483](l483-foreign-prune-mark.md).

**Cost.** A replica that is upgraded between a transfer and its first backfilled or committed block transfers again, and reuses the chunks.

**Tests.** `TestSnapshotOfAnotherClusterIsNeverListed`, `TestLogConfirmsASnapshotWithoutTags`, `TestEpochProofsOfAnotherClusterAreRefused`.

**Independent check.** Directories of a4ee3aa and 7ebecb2 with snapshots and epoch proofs open and pass `verify`, as does one of 7ebecb2 with only its genesis snapshot.
7ebecb2 also verifies and runs a tagged table. No existing test was changed.
