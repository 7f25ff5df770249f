# L222: a backup that ended within the offline files left a gap for good

**Found by** an independent test of the operator's tools.

**How it showed.** Every member had its oldest archive file offline, and one restored a copy of `data/` that ended inside that file.
`history_complete` stayed false, and `verify` and `export accounts --offline` failed. Nothing was lost.

**Cause.** Both ways to close a gap within `offline_through` accepted only a gap from block 1.

**Fix.** `listArchivedGaps` and `abandonStalledGap` apply to any gap that is declared offline. They mark only the gap, so the backup's
blocks stay until they are archived. A missing file that is not declared still counts as offline only from block 1.

**Cost.** Such a replica no longer fetches the declared blocks from a peer that still has them, as with an empty disk.

**Limit.** A declared gap stays open while the log holds one of its blocks without results. That is required: a wrong declaration would otherwise delete the only copy of an unarchived block.
`history_complete` is rightly false meanwhile, and the gap closes once its file is back.

**Tests.** `internal/retention/old_backup_test.go` and `TestDeclaredGapKeepsABlockWithoutResultsUntilAFileHoldsIt`.

**Independent check.** On real processes the gap closed after a minute. `export payments` failed at the offline blocks instead of omitting them, and it and `verify` passed once the file was back.
