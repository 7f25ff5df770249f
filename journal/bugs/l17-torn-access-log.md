# L17: a torn line of the access log corrupted the next

**Found by** an independent test of full disks.

**How it showed.** After the disk was freed, the next line continued the torn one.

**Cause.** The size of a failed write was discarded.

**Fix.** The next write completes the torn line. Only the lines after it count as omitted.

**Rejected.** Writing a line end first leaves an invalid line.

**After a restart** the rest of the line is lost, so the first write of a process removes a torn last line. That call is not counted as omitted.

**Tests.** `TestLogCompletesALineAfterAShortWrite`, `TestRestartRemovesOnlyATornLastLine`.

**Independent check.** The change was read and the original case passes. No further trigger was run.

**Independent check.** The removal after a restart was read, with no find, and the original case still passes.
