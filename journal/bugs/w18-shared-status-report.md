# W18: two `submit` commands shared a status report

**Found by** an independent test of the commands.

**How it showed.** The first command exited with 0 and had the second one's report.

**Cause.** Both wrote `FILE.partial`.

**Fix.** The command holds a lock on that file, and checks for `FILE` under the lock. The second is refused before it sends anything.

**Rejected.** `O_EXCL` would let a killed command block its own repeat.

**Elsewhere.** Token files are written under a directory lock, and `epochs.bin` through a unique name.

**Tests.** `TestOverlappingWritersOfANewFileDoNotMix`.

**Independent check.** The change was read and its reproduction rerun, with no find. No existing test changed.
