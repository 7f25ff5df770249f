# L3107, with L2014: the audit log lost lines

Independent tests of durability and of access control found these on real clusters. Nothing can rebuild the log.

| Symptom | Cause | Fix |
|---|---|---|
| After three power losses, 895 of 4,741 settled payments had no line | The file was synced once a second by default | `audit_log_sync` is on by default |
| The oldest lines were deleted after 4 GiB | The default of `audit_log_mib` | It is 0, which deletes nothing. `audit_log_filling_disk` warns once the log is larger than the free space |
| Four callers overwrote the log in seconds with decisions on positions that do not exist | Lines were written before the positions were resolved | Only decisions that are ordered are logged, and a token's repeat of a recent one is not |
| After a file was moved, payments settled without a line for up to a second | The path was checked once a second | It is checked before and after each write, and a write to a moved file is repeated |
| A power loss left NUL bytes, at which `jq` stopped | No start looked at earlier files | A start replaces an incomplete last line by an entry with its text |
| A 403 on a polled connection had no `refuse_request` | Only the handler of net/http logged refusals | Each entry calls `auditRefusal` |
| After a backward step of the clock, the access log deleted its newest file | The library orders rotated files by the time in their names | The gateway chooses the name, which follows the latest one |
| A standby without its audit volume looked healthy (M3401) | It wrote nothing before its first claim | Each start writes `start`, and a gateway whose log fails does not count as caught up |

## A file that is copied and then deleted

Checking the path is not enough. `gzip`, and `mv` to another volume, read the file and delete it later, so lines that were written and checked in between are in neither
place. An independent test of the operator's tools found the same cause in [L3742](l3742-restored-audit-file-replaces-a-moved-one.md).
In both, one name stood for two contents.

The current file is now `NUMBER-TIME.open.jsonl`, and is renamed to `NUMBER-TIME.jsonl`, with the time of the rename, when it ends, or at the next start. Whoever has copied a part deletes or replaces only the first name.
If that is deleted before the rename, the gateway still has the file open, and writes it back under the second. Both names end in `.jsonl`, so the commands of v0.5.0's manual keep working.

The first finished names caused [L3745](l3745-audit-names-unknown-to-v050.md). Its fix caused [L3748](l3748-two-audit-files-get-one-name.md), and left [L3749](l3749-current-audit-file-is-moved.md).

The cost is that a continuous backup which never deletes holds each file under two names, and a search of it finds lines twice. The first fix had rejected the rename for that reason, and inferred a copy from the
file's access time instead. That failed under `noatime`, after a second reader and across a restart, and is deleted.

| Rejected | Why |
|---|---|
| Write back every file that is deleted soon after it ends | The documented move of finished files would bring them back, and a slow copy outlasts any delay |
| End a file once another program opens it | A log shipper opens each new file, so every write would begin one |

## A deletion after a kill

A program copied the open file, the gateway wrote more lines and was killed, and the program deleted the file before the next start. This was said to have no fix, and a hidden hard link had been rejected because a program can delete the whole directory.
An independent review found that this argument covers only that program, and not `gzip`, `mv *` or a log shipper.

The open file now has the hard link `.NAME.link`, which is removed when the file is finished. A start gives a link whose file has no other name a finished one. On four real replicas, a kill and a deletion
lost both lines before the fix and neither after it. `TestFileThatIsCopiedAndDeletedAfterAKillLosesNoLine`, which was expected to fail, shows it.

The cost is one more link and unlink for each file. A recursive search finds the lines of the open file twice, a backup that never deletes keeps the link as a third name, and a complete copy that was deleted after a kill comes back.
A file system without hard links keeps the bug.

**No fix exists** if that program deletes the whole directory. A line must be on the disk before its payment is signed, the program may
copy before that write and delete whatever the directory holds after it, and no process of the gateway runs in between. `TestDirectoryThatIsCopiedAndDeletedAfterAKillLosesNoLine` is expected to fail.

## What is still logged without an effect

A decision on a reservation that has ended, beyond the latest 65,536, and an administrative request that the ledger refuses. The gateway cannot know that before it signs,
and each such request is ordered, so the ledger grows faster than the log. Skipping decisions by their deadline was rejected: a gateway whose clock is ahead would omit one that takes effect.

[The audit log](../audit-log.md#syncing) has the cost.

Tests: those of `internal/gateway/audit/durability_test.go` and `internal/gateway/audit_coverage_test.go`, and `TestRotationKeepsTheNewestFileAfterABackwardStepOfTheClock`.
`TestLogContinuesAfterItsDirectoryIsDeleted` required that the deleted line stayed lost, and now requires it back.

**Independent check.** With the hard link, each payment had exactly one line on real replicas after kills, moves, deletions, a restored copy and the way back to v0.5.0, and no link accumulated. A backup that never deletes keeps
its copies of old links, and a gateway restores each of those as a file with repeated lines, so the manual now names them. With every link refused by an injected `EPERM`, the log worked as before the fix, and lost an open file that was deleted after a kill.
