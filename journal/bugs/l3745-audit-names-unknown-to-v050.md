# L3745: v0.5.0 did not know the names of finished audit files

- **Found by** an independent test that went back to v0.5.0. No release had the bug, which came with the fix of [L3742](l3742-restored-audit-file-replaces-a-moved-one.md).
- **Symptom.** The manual's command moved the current file of that gateway, and 124 of 300 payments had no audit line.
- **Cause.** A finished name had the file's size, which needs no clock. A gateway of v0.5.0 did not match such names and numbered from 1 again, so its current file was not the last by name.
- **Fix.** Finished names have the form of v0.5.0, `NUMBER-TIME.jsonl`, with the time of the file's end.
- **Cost.** A name depends on the clock again, which caused [L3748](l3748-two-audit-files-get-one-name.md). The name of an open file remained unknown to v0.5.0, which was [L3749](l3749-current-audit-file-is-moved.md).
- **Test.** `TestV050ContinuesTheNumbersOfFinishedFiles`.
