# L331: an interrupted copy of a backup discarded the newer log

**Found by** a review of the limits of [L110](l110-old-head-deletes-log.md).

**How it showed.** `head`, the index and the segments of a backup were copied over a newer log, but not the snapshots. The next start deleted the newer segments.
The replica recovered and backfilled, but blocks of which it held the only copy would have been lost.

**Cause.** The backup's newest segment replaces the end of that segment, whose vote checksum linked it to its successor. The later segments then counted as
[leftovers](l1-restore-leftovers.md), and were deleted because the backup's index does not locate their blocks.

**Fix** (`internal/storage/reindex.go`). A start no longer tries to tell a complete copy from an interrupted one. The log continues from the highest segment, with lost votes,
unless it has committed beyond that segment. Whenever `head` names an earlier segment than the newest, the start reads the segments whose index entries the copy may have replaced.
The rebuilt entries are durable before `head` changes, so a crash repeats the work. Blocks that the copy has overwritten become a gap.

**Failed attempts.**

- The first fix kept the newer log only if an index file still located its blocks. A copy in name order replaces the index before the segments.
- Continuing from every leftover broke the repetition of an interrupted `UndoRollback`, whose new segment is a leftover too. A single segment with only a summary is still deleted.

**Limits.** None breaks a promise. A [restore](../../docs/operating/runbook.md#lost-damaged-or-restored-disk) of at most f replicas at once works even without `data/`, and each case leaves more than that.

| Limit | Why the promises hold | Test |
|---|---|---|
| The copy itself overwrites up to 32 MiB of blocks, which no start can bring back | They are a gap from the start on, and are backfilled if a peer holds them, like any damaged block | `TestCopyInterruptedBeforeTheIndexKeepsTheNewerLog` |
| If `data/` was emptied after the backup, the two logs have different salts. The copy overwrites as many segments as it has, and only the log with the later commit is used | The replica has lost its votes, lists only readable blocks, and backfills the others | `TestCopyOverAnEmptiedDirectoryKeepsTheNewerSegments` |
| A backup's `pruned` file is outdated, so blocks that were freed since are listed until they are read or scrubbed | Only archived or offline blocks were freed, a read returns an error, and `history_complete` covers only damage that is already found | `TestScrubFindsBlocksFreedAfterThePruneMarkOfABackup` |

**Cost.** That one start reads the segments of up to 65,536 blocks twice, and every summary after the backup. A start after a crash between a new segment and `head` reads one more segment.
A complete restore keeps the newer log too; to be rid of it, move `data/` away.

**Tests.** `internal/storage/interrupted_restore_test.go` stops the copy after every file, and has two I/O fault sweeps. It replaces `TestCompleteCopyDiscardsTheNewerLog`, which asserted the deletion.
`TestInterruptedUndoOfARollbackCanBeRepeated` covers the second attempt. On real processes, two partial copies, a complete one and one over an emptied directory
kept the newer segments; the replica voted again, passed `verify` and exported every payment.

**Independent check.** In 17 random complete and partial restores on real processes, some with kills during the start, the replica voted again and passed `verify`. Of 18 mixes with another replica's or cluster's
files, 16 were refused, and two left the latest votes intact. A start over 444 MiB (5,794 blocks) on tmpfs took 0.63 s and 227 MiB, against 0.19 s and 109 MiB.
The replacement test did not require lost votes after the copy, as the old one did; now it does. The check found [L710](l710-copy-interrupted-before-head.md).
The three scripts of L1 wait for a segment number that the log now skips, so their set-up was adapted: two load until the segment after the one that `head` names (bytes 56 to 59) if that is a leftover, and the third until five segments after the last leftover. With the same assertions, they fail on 7ebecb2 and pass on this build.

**Why the original scripts of L1 cannot pass.** Two wait for a new segment below the first leftover, and the third for a write to the third leftover. Both need the log to continue
from the backup's segment and to reuse the leftovers' numbers. Every record's checksum and every index entry includes its segment's number, so the leftovers cannot be renamed.
They would have to be deleted, which is this bug, or copied record by record, which takes time and space in proportion to the newer log. This follows from the format, and was not tried.
