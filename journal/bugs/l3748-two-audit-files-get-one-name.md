# L3748: two audit files were renamed to one name

An independent test of the operator's tools found it while it moved gateways between v0.5.0 and this release: 120 settled payments had no audit line. No release had the bug, which came with the fix of
[L3745](l3745-audit-names-unknown-to-v050.md).

**Cause.** A kill leaves `NUMBER-TIME.open.jsonl`. A gateway of v0.5.0 does not match that name, and gives its own file the same number. The next upgraded gateway finished both files in one second,
so the second rename replaced the first file.

**Fix.** A finished file takes the first second whose name is free.

**Test.** `TestTwoUnfinishedFilesWithOneNumberKeepTheirLines`.
