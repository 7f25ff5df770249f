# L3: `prune` advised deleting the only copy of pruned history

**Found by** an independent test of backup and restore.

**How it showed.** After a 503 for an intact file, `prune` printed "remove it and archive again". The first part of that file was pruned at
every replica.

**Cause.** Every failed read of one file had the same remedy, which assumed that the log still held all of its blocks.

**Fix.** The remedy depends on whether the file is offline, damaged or only failed a read, and none removes or overwrites a file. Checking
this replica's prune mark before advising a removal would not do: another replica may share the archive. A failure that proves nothing about
the file shows as `archive_failing`, not `archive_file_invalid`. The file still counts as no copy until a retry succeeds, because a service
can fail one object for good.

**Elsewhere.** The manual's `cp` of another member's untrusted files could overwrite the replica's own, and so could its advice to replace
an invalid file. Both now keep the existing file.

**Cost.** A damaged file takes space until the operator has verified its replacements.

**Tests.** `TestRemedyOfPruneLosesNothing`, `TestThrottledFileIsNeitherInvalidNorACopy`, `TestOnlyAccessDeniedIsARefusal`.

**Independent check.** With two damaged files of a4ee3aa and 7ebecb2, following the remedy led to a successful prune and audit, and lost no payment.
The running replica clears `archive_file_invalid` only at its next listing.
