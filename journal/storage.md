# Storage: one log, summaries, and paced snapshots

## Problem

Two syncs lie on the path of every commit, 31 replicas may share a disk, and a restart has 2 s. History grows
by 200 blocks a second for years. Recovery must also tell a torn tail from damage. If it calls a torn tail
damage, one power cut makes more than f replicas lose their votes and the cluster never resumes. If it calls
damage a torn tail, a replica can vote twice.

All figures are from a 32-core virtual machine with ext4 (no journal) on a virtio disk. Other jobs were
running, at load averages of 60 to 100 after the first table, so only large differences mean anything.

## How to write the log

A stand-alone program, 31 writers, write plus `fdatasync`, one run each, p50 / p99 in ms:

| Method | 20 KB every 5 ms | 400 KB every 10 ms |
|---|---|---|
| Append | 1.39 / 2.96 | 7.11 / 13.5 |
| `fallocate` | 1.43 / 2.48 | 4.57 / 7.82 |
| Zeros written beforehand, not timed | 1.00 / 1.91 | 3.74 / 5.17 |
| Zeros written 512 KiB ahead, in the same sync | 0.76 / 2.36 | 5.86 / 16.5 |
| `O_DIRECT`, append | 1.62 / 3.44 | 6.58 / 15.3 |
| `O_DIRECT`, `fallocate` | 1.22 / 2.16 | 5.22 / 9.43 |
| `O_DIRECT`, zeros beforehand | 1.01 / 2.03 | 4.96 / 7.79 |
| The same with `O_DSYNC` | 0.94 / 2.09 | 6.22 / 8.85 |
| `O_DIRECT`, zeros ahead | 0.74 / 2.33 | 7.99 / 27.9, and fell behind |
| `O_DIRECT`, `fallocate`, zeros ahead | 0.60 / 1.85 | 6.14 / 23.3 |

Untimed zeros win only because their cost is left out: history is never overwritten, so segments cannot be
recycled and every byte would be written twice. `O_DIRECT` gains nothing here, the device having no FUA, and
would take recent blocks out of the page cache, from which rejoiners are served.

The table suggested a hybrid, zeros ahead only while writes are small. I expected it to halve the median and
built it into the store (commit 7e0cadb, removed by ecf4a1f). Three alternating runs of `BenchmarkSync`, which
times from the due time and so reads higher than the table above:

| Zeros ahead | p50 | p99 |
|---|---|---|
| None | 3.07, 3.13, 3.45 | 4.8, 5.8, 7.6 |
| 256 KiB | 3.03, 3.00, 3.62 | 11.2, 6.0, 31.8 |
| 1 MiB | 2.85, 2.99, 2.97 | 6.9, 8.2, 5.8 |

At most 0.5 ms, for twice the bytes and a maximum that was worse in every run. The default is plain
`fallocate`. On a journaling file system extent conversion costs more, and [a later hybrid](log-sync-cost.md) halved the sync there.

## Starting a segment

It syncs the index, the new segment, the directory and the head in turn: 3.7 ms at least, 5.8 ms at the median
and 14.6 ms at most under the standard load, about once in 1,400 syncs. At 40 MB/s a store, p99 was 21 and 51 ms
with segment changes and 12 and 48 ms without (before one of then five syncs was removed).

A background goroutine would hide it, but would make the simulator's disk operations nondeterministic. Leaving
the head unsynced would save a sync, but a lost newest segment could then pass for an intact log. Instead each
replica has its own segment size, so the others form the quorum meanwhile. With exactly a quorum alive the
delay is visible. That is an accepted miss.

## Snapshots

One file per chunk needs a sync per chunk, and deleting files discards blocks. One shared file with reused
pages needs one sync. The larger effect was pacing with `sync_file_range`. All 31 stores save 24 MiB at once:

| Chunk writes | Log sync p99, ms | Slowest save, ms |
|---|---|---|
| Buffered, one sync at the end | 193, 207 | 270, 313 |
| Wait after each 256 KiB | 22, 24 | 467, 428 |
| Wait after each 64 KiB | 15, 15 | 777, 856 |

The same path writes transferred chunks, and rejoin time ranks above the tail, so 256 KiB stays.

## Torn or damaged

Stopping at the first bad record silently drops synced votes. "A valid record follows, so it is damage" fails
the other way, because a disk reorders unsynced sectors. So each record carries the offset that was durable
when it was written. That leaves the last synced group, which nothing follows. A marker after each sync would
be unsynced itself. Preallocation gives a second test for free: an interrupted write leaves zeros, a flipped
bit does not. Records start and end with a nonzero byte to make that exact. The test flips a bit in every byte
of a store after a power cut, and no flip goes unnoticed.

Three cases came from reasoning about recovery itself:

- Reordered records beyond a torn one must be erased durably, or they reappear behind later appends.
- The search for the next header runs through client payloads, so header checksums take a secret salt.
- After a failed `fsync` Linux may keep the pages, marked clean. Recovery rewrites the records that nothing
  proves durable. This follows the known kernel behavior; it was not tested on a failing device.

A damaged record header hides the record's kind, so it always costs the votes. Repeating headers would avoid
that, but a single recovery is cheap.

## Index

An in-memory index would grow by 400 GB a year. Per-segment footers need a search to find the segment of a
backfilled sequence. Pebble would add a second log and background goroutines. Sequences are dense, so the index
is an array on disk, written when a segment is complete and therefore never ahead of the log. Opening takes
24.2 ms with 5,000 blocks and 23.6 ms with 50,000, and 23 µs on the in-memory file system.

## Pruning

Pruning beside a running replica could have been an admin request. A marker file and deleting only segments
that the replica no longer writes need no such interface. My first version reread the marker in the scrubber,
which turned out to pause for a day between passes; the search for gaps rereads it now.

One test of mine was wrong. It bounded the chunk file by a guessed 64 KiB across random crashes, and one seed
reached 68 KiB; crashes between a save and the cleanup keep extra snapshots alive, so no fixed bound holds
there. It became a separate test with two live snapshots and a derived bound of 60 KiB.
