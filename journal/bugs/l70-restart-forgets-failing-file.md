# L70: a restart forgot an archive file whose reads kept failing

- **Found by** an independent test of the fix for [L4](l4-unreadable-archive-counts-as-copy.md).
- **Symptom.** Every read of one object got status 500. After a restart, `history_complete` was true and no problem was reported.
- **Cause.** Only failures that prove a file invalid were stored, and a listing still shows such an object.
- **Fix.** Every failed read of a file that is not offline is stored, until the file has been verified again. It still shows as `archive_failing`.
- **Cost.** A restart no longer saves that verification.
- **Test.** `TestThrottledFileIsNeitherInvalidNorACopy`. It asserted that a new process counts the failing file, and now asserts that it does not.

**Independent check.** The reproduction passed in the three of six runs whose set-up made a read fail. The old assertion of the changed test stated this bug. The new one is as strict:
after a restart the file is still not reported as invalid, and counts again once it can be read.
