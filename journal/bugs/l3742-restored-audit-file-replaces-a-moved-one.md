# L3742: a restored audit file replaced a complete one

- **Found by** an independent test of the operator's tools.
- **Symptom.** After a restore of `data/` from a volume snapshot, the manual's `mv` replaced a complete audit file at its destination with the snapshot's shorter one.
- **Cause.** A file kept its name while it grew, so one name stood for two contents.
- **Fix.** The current file is `NUMBER-TIME.open.jsonl`, and gets a name with the time of its end when it is finished, or at the next start. A restored part therefore gets another name than the whole. [L3107](l3107-audit-lines-lost.md#a-file-that-is-copied-and-then-deleted) has the rejected options.
- **Cost.** A backup that never deletes holds each file under two names. The first form of those names caused [L3745](l3745-audit-names-unknown-to-v050.md).
- **Tests.** `TestFileOfARestoredSnapshotReplacesNoMovedFile` and `TestOnlyTheNewestFileOfV050IsRenamed`.
