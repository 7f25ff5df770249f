# M510: a refused removal check printed only "yes"

**Found by** an independent check of the fix of [L220](l220-removal-loses-only-online-copy.md).

**How it showed.** `status --can-remove` exited with 3, but its standard output ended in "Safe to replace the disk of replica 0: yes."

**Cause.** The table had no line for the removal. The refusal was only on standard error.

**Fix.** With `--can-remove`, the output ends in "Safe to remove replica 0", with the same check as the exit code.

**Cost.** None.

**Test.** `TestRemovalCheckDiscountsTheOwnArchive`.

**Independent check.** The real command ended in "Safe to remove replica 4: yes." and exited with 0, and `--json` printed only JSON. The refusal was checked only by the test.
