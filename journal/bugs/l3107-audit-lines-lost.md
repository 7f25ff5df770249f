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
place. The gateway still has the deleted file open, and writes it back whole under its name. The next move then replaces the incomplete copy and makes no duplicates.
Giving the current file another suffix was rejected, because the manual of v0.5.0 has operators search and copy `*.jsonl`.

That still lost the last lines of a file that ended by its size between the copy and the deletion, because the gateway had closed it. It now keeps a finished file open for as long as its access time shows
a read before the last write and none after it, and writes it back if it is deleted in that state. The check is two `stat` calls a second for such a file, outside the lock of the writes.

| Rejected | Why |
|---|---|
| Write back every file that is deleted soon after it ends | The documented move of finished files would bring them back, and a slow copy outlasts any delay |
| Rename a file when it ends, or keep a hard link | Both would also survive a restart. But a continuous backup would store every file under two names |
| End a file once another program opens it | A log shipper opens each new file, so every write would begin one |
| inotify in place of the access time | It would work under `noatime`, but takes one of a user's 128 instances for each gateway |

Lines are still lost if the gateway stops between the copy and the deletion, if another program reads the finished file in between, if 16 later files are in the same state, or if the read leaves no access time.
So the manual still says to leave the newest file. `TestFileThatIsCopiedAndDeletedAcrossARestartLosesNoLine` is expected to fail.

## What is still logged without an effect

A decision on a reservation that has ended, beyond the latest 65,536, and an administrative request that the ledger refuses. The gateway cannot know that before it signs,
and each such request is ordered, so the ledger grows faster than the log. Skipping decisions by their deadline was rejected: a gateway whose clock is ahead would omit one that takes effect.

[The audit log](../audit-log.md#syncing) has the cost.

Tests: those of `internal/gateway/audit/durability_test.go` and `internal/gateway/audit_coverage_test.go`, and `TestRotationKeepsTheNewestFileAfterABackwardStepOfTheClock`.
`TestLogContinuesAfterItsDirectoryIsDeleted` required that the deleted line stayed lost, and now requires it back.
