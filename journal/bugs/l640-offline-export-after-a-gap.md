# L640: without a quorum, a replica with a history gap exported nothing

**Found by** an independent test of the operator's tools. The fix of [W11](w11-incomplete-exports.md) caused it.

**How it showed.** The quorum was lost while a survivor backfilled. `export accounts` needed a quorum, and `--offline` needed block 1.
With old archive files offline, `--offline` also refused the stored blocks before the oldest snapshot.

**Cause.** Exports used the audit of `verify`, for which a gap is a defect, and got only the blocks that it executed again.

**Fix.** Exports and statements audit from the last gap that a snapshot covers. The audit loads that snapshot first, so the ledger knows
the bounds of the days, and passes on the stored results of the blocks before it, which the result chain links to the snapshot. A selection that starts
before the gap's end fails, as does any gap after the newest snapshot. `verify` still fails on a gap.

**Cost.** After a gap, an export trusts the replica's snapshot, as after pruning. Blocks that precede a gap cannot be exported offline.

**Why these limits break no promise.** An export is promised to trust the member's own replica, and to hold everything selected or fail. Missing history has always been a defect for the audit, so
7ebecb2 exported nothing offline from such a replica. A selection before a gap fails with exit code 1 and names the first sequence that succeeds. The blocks stay in the log, and another member's archive
files make them exportable. Starting the replica is no substitute: on real processes, one that restarted without a quorum refused `export payments --to-sequence` too.

**Tests.** `TestOfflineExportAfterAGapIsCompleteOrFails`, `TestAuditAfterAGapReportsEveryLaterBlock`,
`TestAuditAfterAGapRefusesAlteredResultsBeforeTheSnapshot`, `TestGapAfterTheNewestSnapshotFailsEveryAudit`.

**Independent check.** On real processes, with data of all three releases and gaps across upgrades and key rotations, each export and statement equalled that of complete history, or failed.
`verify` gave the same exit code before and after the fix on 240 copies with random damage and offline files, of which 84 failed.
