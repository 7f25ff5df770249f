# L11: history that peers held was abandoned or never fetched

**Found by** an independent test of backups and restores.

| How it showed | Cause | Fix |
|---|---|---|
| After a restart during a backfill, blocks 1 to 612 counted as pruned although three peers claimed them | A gap from block 1 was abandoned after a minute without progress, while the backfill was busy with a newer gap | It is abandoned only if `offline_through` covers it |
| Damage directly before a pruned range was never repaired | The anchor of a gap came only from the next block in the log | It comes from the archive, or by the peers' links from the next stored block |

**Rejected.** Abandoning a gap that no reachable peer claims proves nothing, since the only holder may be down. Without
`offline_through`, abandoning it never made the history complete anyway.

**Changed test.** The case "peers have pruned" of `TestBackfillPassesThroughALimitedLog` expected the abandonment without a declaration.
It now sets `OfflineThrough`; its assertions are the same.

**Elsewhere.** The other ways to close a gap need a verified archive file.

**Cost.** A replica keeps asking for history that nobody has, and reports `history_scarce` in place of `archive_incomplete`, until the
operator restores the files or sets `offline_through`.

**Tests.** `internal/retention/abandon_test.go`, which includes an I/O fault sweep, and `TestGapBeforeAPrunedRangeIsBackfilled`.

**Independent check.** Both first cases hold, and reading the change found nothing. The old test expected the faulty abandonment; the new one keeps its
assertions, and `abandon_test.go` covers the gap that is not declared offline.
