# L1006: deleted files went unnoticed

A clean-up job deleted `*.log` under a running replica. For 45 s it kept voting into an unlinked file and counted as a copy, because `fdatasync` on the descriptor succeeded.
The outbox's open runs and the access log had the same fault.

| Decision | Alternative, and why not |
|---|---|
| Every sync of the log is followed by one `stat` and one read of a record header | A periodic check lets votes out for its whole period. The link count of the descriptor misses a rename and a mount. `inotify` misses a mount, and the simulator cannot run it |
| The header that is read is the last one of the previous sync | `cp` of a backup keeps the inode and the size, and the newest record is written after it, so it is always intact |
| A header counts as overwritten only if it is another valid one, or keeps less than half of its nonzero bytes | The first version stopped for any difference, so one flipped bit stopped a replica, in about one of 400 simulator seeds. The second stopped if fields and checksum both differed, in one of 40,139 (H1101) |
| A deleted newest segment is written again before the process stops | Stopping alone discards the only copy of the votes, and one job may hit more than f replicas. Continuing would hide the job from the operator |
| The loss of an older file is a gap | Stopping gains nothing: the next start lists the same blocks as stored |
| Summaries keep the lost blocks | The first version forgot them, so a file that was moved away for a few seconds stayed unused for good |
| A changed file only selects sequences, which the ordinary read path then confirms | Pruning by another process also deletes and modifies segments. Reading the whole index after each of those would take 64 bytes for every stored block |
| The periodic check is a task of the server, not of the node | It needs no protocol state, and a new task of the node would change every recorded simulator seed |

In one run of four real replicas, a deleted old segment and a deleted index each showed within 0.7 s, peers counted three copies, and the history was complete again within 5 s.
The added cost of a sync was not measured.

**Limits.** A backfill restores no commit certificate, so after the loss of the whole index `verify` fails until the next block commits.
Bytes that are altered in place in the newest segment, a snapshot or the outbox are damage, which checksums find at the next read. So is an old segment that was
truncated while the replica was stopped. Epoch proofs, the prune mark and the catalog are not checked, because a start recovers each.

Tests: `internal/storage/filecheck_test.go`, `internal/storage/recordstore/filecheck_test.go`, `cmd/viewsync/lost_files_test.go` and `TestLogFollowsItsPathAfterAnExternalRotation`.
