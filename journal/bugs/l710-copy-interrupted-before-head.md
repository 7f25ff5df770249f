# L710: a copy of a backup that stopped between the index and `head` hid newer blocks

**Found by** an independent test of the fix of [L331](l331-interrupted-restore.md), which did not cause it.

**How it showed.** `cp -a` copies `log/`, `index/`, the snapshots, and only then `head`. On real processes, a replica started after the first two. It claimed blocks 1 to 2,014,
but `verify` found no index entry for block 491. Its votes were current.

**Cause.** Only an outdated `head` made a start rebuild the index. Otherwise the backup's shorter index file was ordinary damage: its up to 65,536 missing blocks
became gaps when they were read or scrubbed, although their records were in the segments.

**Fix** (`internal/storage/short_index.go`). A start compares the size of each index file with the stored, unpruned blocks. If entries are missing, it reindexes from the last segment
whose summary lists none of them. It writes each index file as a copy and renames that, so a file stays short until it is complete. A new summary then records the overwritten blocks as a gap.

**Failed attempts.**

- A repair in place failed the I/O fault sweep: a partial repair extends the file, which hides the damage from the next start.
- Setting `head` back as a marker was rejected, since a damaged index file could then cost a replica its votes.
- Copying a file with unreadable disk blocks failed the sweep too, because it made a transient read error permanent. Such a file is updated in place.

**Limits.** An entry that is absent within a file's size, or whose file is missing or returns `EIO`, remains ordinary damage, which is detected and backfilled.
So are the overwritten blocks after a crash between the rename and the new summary.

**Cost.** Every start opens each index file, one for 65,536 unpruned blocks, and reads its size. A repair needs 4 MiB of free space, and reads what a start with an outdated `head` does.

**Tests.** `TestCopyInterruptedBeforeTheHeadKeepsTheNewerLog`, the sweep `TestNoFailedCallOfAStartHidesAShortIndexFile`, and two tests named `TestShortIndexFile...` fail without the fix.
On real processes, `log/` and `index/` of a backup were copied over a newer log. Without the fix, `verify` failed after `history_complete`; with it, `verify` passed and every payment was exported.

**Independent check.** The four tests fail without the fix, and the original case passes. Data of 446c0b1, a4ee3aa and 7ebecb2 needed no repair, and one start repaired a truncated index file of each.
On a full disk, that start exits with the error and succeeds once there is space. With a warm cache, 5,000 index files on tmpfs added 40 ms to a start.
The changed test no longer covered a repeated copy after a recorded gap; `TestRepeatedCopyRestoresBlocksThatSummariesRecordAsAGap` now does.
