# W7: `submit` sent bytes that it had not validated

**Found by** an independent test of the commands.

**How it showed.** `cp` overwrote a file while `submit` waited for a quorum. 79,954 unvalidated rows settled, and one that was spliced from both files.

**Cause.** The second pass compared only the number of rows.

**Fix.** The first pass keeps a SHA-256 hash of each MiB. The second passes a block to the parser only if its hash matches.

**Rejected.** Size and modification time miss a write within one clock tick, and are checked too late. A temporary copy needs disk space and leaves payments behind.

**Cost.** Two hashes of the file, and 32 bytes for each MiB.

**Tests.** `TestOnlyValidatedBytesAreSent`.

**Independent check.** The change was read and its reproduction rerun, with no find. No existing test changed.
