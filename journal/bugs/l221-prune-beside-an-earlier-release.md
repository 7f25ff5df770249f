# L221: `prune` failed beside a running replica of an earlier release

**Found by** an independent test of the operator's tools.

**How it showed.** Under load, `prune` exited with 1 and asked for a readable snapshot, although the snapshots were intact.

**Cause.** Snapshots of 7ebecb2 and a4ee3aa have no cluster tag, so the log must confirm them. The command knew only the log as of its start, and the replica had since replaced every snapshot.

**Fix.** A read-only store that finds unconfirmed snapshots reads the log again.

**Test.** `TestPruneAcceptsUntaggedSnapshotsThatWereSavedAfterItsStart`.

**Independent check.** The change was read, and the original case passes beside a replica of 7ebecb2.
