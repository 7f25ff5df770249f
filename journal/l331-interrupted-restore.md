# L331 (open, narrowed): an interrupted copy of a backup discards the newer log

**Found by** a review of the limits of [L110](l110-old-head-deletes-log.md).

**How it showed.** In a storage test, `head` and the segments of a backup at block 5 were copied over a log at block 60, but nothing else. The next start kept blocks 1 to 5.
It reported lost votes, so the replica recovers and backfills. Blocks of which it held the only copy are lost.

**Cause.** The backup's newest segment replaces the end of that segment, whose vote checksum linked it to its successor. The log directory then equals that of a complete restore,
whose later segments are [leftovers](l1-restore-leftovers.md).

**Fix of that case.** A backup's index locates no block after its last commit. If an index file that the backup must have contained does, the copy was incomplete, and the log continues
from the highest segment with lost votes. The blocks in the overwritten end become a gap. A complete restore behaves as before. On real processes the replica kept
the newer segments, voted again and passed `verify`.

**What stays open.** A copy that has replaced the index too, or whose backup has no index file for its last blocks, discards the newer log, as the finished copy would.

- No start can keep every block: the copy itself overwrites up to 32 MiB of them.
- After the index is replaced, the newer segments can be read only by rebuilding it from them. That reads up to 65,536 blocks before the replica starts, and makes every restore resume from
  a log that the operator meant to replace. It was not built.
- Accepting any index file that locates later blocks would also keep the newer log after the complete restore of a small backup.

**Cost.** A start that finds leftovers reads one index file of up to 4 MiB.

**Tests.** `TestCopyInterruptedBeforeTheIndexKeepsTheNewerLog`, with an I/O fault sweep, and `TestCompleteCopyDiscardsTheNewerLog`.
`TestCopyInterruptedBeforeTheSnapshotsKeepsTheNewerLog` is expected to fail.
