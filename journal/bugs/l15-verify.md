# L15: `verify` passed a gap, refused an intact replica, and restored no damaged results

**Found by** independent tests of backups and of the core.

| How it showed | Cause | Fix |
|---|---|---|
| Exit code 0 without a middle archive file | The audit started after the highest absent block | An absent file after a present one is a defect unless `offline_through` covers it. So is an unpruned gap below the start |
| "No commit certificate" after a transfer in an idle cluster | Only a commit stored a certificate | The pipeline stores the certificate of a tip that came from a snapshot, also after a restart |
| `--restore-results` failed with "stored data is damaged" | It listed the gaps before it read, and took damage for fatal | Damaged results count as missing. The gaps are listed after the audit |

Accepting a checkpoint certificate in the audit was rejected: `archive` needs the commit certificate too.

**Elsewhere.** With `keep_gib`, a replica does not backfill what its archive holds, and marks it as pruned only later. `verify` failed
on such a gap beside a true `history_complete`; it now reads those blocks from the archive.
An independent test of the operator's tools reproduced that after a restore (L21). The audit also ended at the last commit or
snapshot, below blocks that a backfill had stored.

**Cost.** One more certificate in the log for each start or transfer.

**Tests.** `internal/audit/gaps_test.go`, `TestTransferToTheTipStoresItsCertificate`.

**Independent check.** The first cases hold. `verify` passed after transfers, restores, emptied disks and prunes in two random runs. After a copy over `data/`
it may count certificates as damaged, and still exits with 0. No existing test was changed.
