# L331 (open): an interrupted copy of a backup discards the newer log

**Found by** a review of the limits of [L110](l110-old-head-deletes-log.md).

**How it showed.** In a storage test, `head` and the segments of a backup at block 5 were copied over a log at block 60, but nothing else. The next start kept blocks 1 to 5.
It reported lost votes, so the replica recovers and backfills. Blocks of which it held the only copy are lost.

**Cause.** The backup's newest segment replaces the end of that segment, whose vote checksum linked it to its successor. The log directory then equals that of a complete restore,
whose later segments are [leftovers](l1-restore-leftovers.md).

**Not fixed.** No fix was built. Only the index and the snapshots tell the two cases apart, and the copy may have replaced any of their files. Resuming from the newer log
in both cases is the design that L1 rejected. Checking the whole index against the newer log at the start is left to try.

**Test.** `TestCopyInterruptedBeforeTheIndexKeepsTheNewerLog`, expected to fail.
