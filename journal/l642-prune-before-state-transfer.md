# L642: `prune` directly after a restore succeeded without effect

**Found by** an independent test of the operator's tools.

**How it showed.** Run before the state transfer had ended, `prune` exited with 0, and the replica fetched all archived history again.

**Cause.** A gap exists only below the log's last block, and later files cannot be verified until the replica has a later result chain.

**Fix.** If the archive extends beyond the log and nothing was pruned, `prune` fails and says to repeat it once the replica votes. So does the restore procedure.

**Rejected.** Failing after blocks were pruned too would break the remedy for a full disk where the archive is shared. That run only warns.

**Cost.** One more listing. The first version also failed on a replica that was merely behind a shared archive: see [L770](l770-prune-behind-a-shared-archive.md).

**Test.** `TestPruneBeforeTheStateTransferFailsUnlessItPrunes`.
