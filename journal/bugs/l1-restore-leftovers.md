# L1: a restart resumed from segments that a restore had left

**Found by** independent tests of backups and of monitoring.

**How it showed.** A backup with segments 1 and 2 was copied over a pruned `data/` with segments 5 and 6. The replica recovered and
voted. Once it wrote segment 4, a clean restart resumed from the stale segment 6, without any vote or block since the restore. Two
such replicas halted a cluster of four for good. Without a restart, pruning took 6 for the open segment and punched holes in 4.

**Cause.** Recovery took every consecutive file name after `head` for a successor, because a crash can come between the creation
of a segment and the update of `head`. Leftovers have the same label and salt, and nothing removed them.

**Fix** (`internal/storage/leftovers.go`).

- A segment is a successor only if its summary has the vote checksum with which its predecessor ends.
- Any other segment above the newest one is a leftover. Unless the log has committed beyond the leftovers, the replica has lost its
  votes. They are deleted after that loss is durable. A directory that 7ebecb2 has run past its leftovers keeps its votes, since two
  such replicas would otherwise halt the cluster in the upgrade.
- Pruning takes the newest segment from `head` alone.

If 7ebecb2 has rolled back already, the latest votes are still in the segment below the leftovers. A replica that starts with lost
votes looks for consecutive summaries whose last commit falls (`internal/storage/rollback.go`). It takes that segment's registers if
the segment is intact, its counter is higher, and no later block was prepared since. Peers then check that counter as after any start.
A cluster that the real 7ebecb2 had halted this way resumed once both replicas ran the new program.

**Rejected.**

- A new salt or run number for each start: the backup cannot know of later runs, and old directories would not be repaired.
- Resuming from leftovers that are ahead of the backup: the copy has replaced their index and snapshots, so their summaries claim
  blocks that cannot be read.
- Trusting `head` alone: an old `head` beside an otherwise intact log would delete that log.

**Not repaired.** The return to the latest votes needs both segments around the rollback, without holes, and a summary that was
written after the restored replica had passed the first leftover's. Otherwise the replica recovers through a quorum of the others.

**Elsewhere.** Leftover manifests have no chunks, and are now [ignored](l6-foreign-snapshots.md). Leftover index entries are used only
for sequences that the summary lists. A leftover `pruned` file and leftover epoch proofs state facts that still hold.

**Cost.** A start lists the log directory. One with lost votes reads every summary. A backup that is copied over an unpruned, newer
log discarded that log, until the fix of [L331](l331-interrupted-restore.md) rebuilt its index; 7ebecb2 resumed from it with a stale index.

**Tests.** `internal/storage/leftovers_test.go`, which includes an I/O fault sweep, and `TestRollbackIsUndoneOnlyForLaterVotes`.

**Independent check.** Two random runs of 200 s copied backups over pruned, unpruned and emptied directories, some of them left by 7ebecb2. The replica
always voted again and passed `verify` after each copy. Two restores in a row found [L52](l52-return-to-stale-votes.md). No existing test was changed.
