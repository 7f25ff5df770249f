# L642: `prune` directly after a restore succeeded without effect

**Found by** an independent test of the operator's tools.

**How it showed.** Run before the state transfer had ended, `prune` exited with 0, and the replica fetched all archived history again.

**Cause.** A gap exists only below the log's last block, and later files cannot be verified until the replica has a later result chain.
Without a signed catalog, that also held after the transfer, until the backfill reached the archive's end.

**Fix** (`internal/retention/pending.go`). `prune` records the archived sequences that the log lacks in `catalog/pending-prune`. Until each is stored or pruned,
the running replica closes archived gaps by the steps that it uses with `keep_gib`. The record proves nothing: each file is verified and read back before its
blocks count as pruned, and the backfill fetches the others. `verify` reads such a gap from the archive meanwhile.
The exception is that of every `prune`: a [gap that starts at block 1](../../docs/operating/history.md#restore-missing-history) needs no old file.

**Failed attempts.** The first fix failed the command if the archive extended beyond the log and nothing was pruned, which caused [L770](l770-prune-behind-a-shared-archive.md).
The second failed it only if the replica's own catalog was ahead. It still only warned if the run deleted blocks or that catalog was absent, and it broke scripts that
follow the restore procedure of 7ebecb2. The command cannot tell a restore from lag, and now need not.

**Cost.** One more listing for the command, and eight opens a second of a file that is normally absent for the replica. A replica that was behind a shared archive during
`prune` does not backfill those archived blocks either. If the log lacks archived blocks and the disk stays full, `prune` fails, since it cannot write the record.
A damaged record is dropped, and the replica backfills. `prune` still fails on a data directory that holds no history.

**Tests.** `internal/retention/pending_test.go`. `TestEarlyPruneClosesTheGapOfARestore` replaces `TestPruneBeforeTheStateTransferFailsUnlessItPrunes`: it requires the closed gap
without a second run. On real processes, the original case reaches `history_complete` after one early `prune`. So do a run that deletes blocks, one without a signed catalog, and one on an
empty disk, and `verify` then passes. Without `prune`, the replica backfills.

**Independent check.** The tests fail without the fix, and the original case passes. After a restore of `data/` with removed or damaged files, the replica backfilled their blocks and exported every payment.
On an empty disk whose archive lacked its oldest file, those blocks counted as pruned and `archive_incomplete` named them. A `prune` after the state transfer skipped them too.
