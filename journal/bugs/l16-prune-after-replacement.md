# L16: `prune` refused a valid replacement, and ignored `offline_through`

**Found by** an independent test of backup and restore.

**How it showed.** With another member's copy under the same name, every `prune` said "the file has changed". After a restore without the
oldest file, the replica fetched all archived history again.

**Cause.** The command verified only files that the catalog lacked, and forgot the failure at its exit. Offline files closed a gap only if
the gap's last block was archived.

**Fix.** `prune` verifies a changed file again at once. Files that are absent and declared offline close the start of a gap if the next file
is readable. Undeclared ones are still fetched.

**Elsewhere.** A format 2 file in place of a verified format 1 file was called truncated.

**Cost.** None.

**Tests.** `TestPruneAcceptsAValidFileWithOtherBytes`, `TestRestoreSkipsFilesThatAreDeclaredOffline`.

**Independent check.** Both reproductions pass again. No other trigger was tried.
