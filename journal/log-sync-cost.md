# The cost of a log sync

**Problem.** A payment waits for two syncs of a quorum. With ten of 31 replicas away that quorum includes the slowest machine. In one such run its log was busy for 58% of the time,
with 7.3 ms a write against 1.9 ms at the median, while its signature checks and its loop together took 11 ms of each 20. Each vote then waits for the rest of one sync and for its own.

**Question for separate machines.** How much of a sync goes to the conversion of preallocated extents, which zeros written beforehand avoid? The development machine cannot say,
because its ext4 has no journal. [The first attempt](storage.md#how-to-write-the-log) was measured there, with 31 writers on one disk, and was removed.

## One writer

A stand-alone program wrote 9 and 80 KB in turn and synced each, with the methods interleaved call by call. The journaled column is the mean of 30 machines with ext4 on a loop
device, and 200 syncs of each method. The other is one run of 400 syncs.

| Method | With a journal: mean / p95 / the slowest machine's mean, ms | CPU time, ms | Without a journal: mean, ms |
|---|---|---|---|
| `fallocate`, as before | 2.41 / 3.55 / 6.48 | 0.32 | 0.51 |
| The whole file written beforehand, not timed | 1.05 / 1.58 / 2.65 | 0.20 | 0.36 |
| 1 MiB of zeros ahead, in the same sync, as in the first attempt | 1.15 / 2.32 / 2.87 | 0.23 | 0.41 |
| 1 MiB of zeros ahead, sent to the device after a sync | 1.06 / 1.62 / 2.67 | 0.23 | 0.37 |
| **The same with 256 KiB (chosen)** | **1.06 / 1.63 / 2.73** | 0.25 | 0.37 |
| Written beforehand, with `O_DIRECT` | 1.01 / 1.56 / 2.41 | 0.16 | 0.37 |
| The same with `O_DSYNC` | 1.01 / 1.56 / 2.51 | 0.16 | 0.34 |

The chosen method is as fast as a file that is written beforehand, and needs no spare segment. The tail of the first attempt came from sending the zeros in a vote's own sync.
`O_DIRECT` would gain 5% more, and take recent blocks out of the page cache, from which rejoiners are served.

## 31 replicas

31 machines, round trips of 20 ms, 40,000 single payments a second. Ten replicas were killed for 14 s. The builds alternated. The new one wrote 1 MiB at a time, and also had the
[grouped signature checks](signatures-per-block.md), which gain no latency. The median machine had 1 to 2% steal time and the worst 33 to 43%. The records of the busiest firm's machine are missing.
The first run of the old build had a disturbed start.

| | Before | With zeros |
|---|---|---|
| No fault: a log write of the median replica, ms | 2.8, 2.2, 2.3 | 1.3, 1.2, 1.2 |
| No fault: p50 of a payment, ms | 274, 105, 100 | 110, 101, 96 |
| Ten killed: a log write of the slowest replica, ms | 21.9, 14.5, 14.3 | 10.5, 8.2, 9.5 |
| Ten killed: p50, ms | 244, 206, 197 | 226, 148, 173 |
| Ten killed: p99, ms | 2,779, 378, 351 | 437, 270, 307 |

## The price

The log writes each byte twice: about 10 MB/s in place of 5 under the standard load. Zeros stop once the mean sync reaches 128 KiB, so the peak writes none. A disk that is short of
bandwidth makes syncs longer and thus larger, which stops them too. A copy-on-write file system should gain nothing and still pays; that was not measured.

**Replicas that share a disk get a worse tail,** because all write their zeros at about the same time. These are the lowest and highest of three or four alternating runs of `BenchmarkSync`: 31 stores on one ext4
without a journal, which each sync 20 KB every 5 ms. The first version wrote 1 MiB at a time, and this table is why it now writes 256 KiB.

| Zeros at a time | p50, ms | p99, ms | p99 beside checkpoints, ms |
|---|---|---|---|
| None, beside the next row | 2.7–3.2 | 3.8–7.7 | 22–28 |
| 1 MiB | 2.5–2.7 | 9.5–17.3 | 32–35 |
| None, beside the next row | 2.6–2.8 | 3.8–4.3 | 18–26 |
| 256 KiB | 2.2–2.6 | 4.7–6.4 | 21–36 |

Syncs of 400 KB write no zeros, and had a p50 of 6.3 to 6.9 ms against 6.5 to 8.3.

## Why recovery is unchanged

The zeros replace bytes that already read as zeros, beyond the last record. The writer waits for a running write of zeros before a record reaches its range, and before it closes the
segment. `sync_file_range` is called without its flags to wait, so it does not consume an error of the device, which the next `fdatasync` reports. The simulator's disk has no such method and stays deterministic.

## Not built

- **Two syncs in flight,** so that a vote does not wait for the rest of a running one. It would save at most half a sync in each phase, and nothing while the whole machine is stalled.
- **Avoiding the write of the inode** on ext4 without a journal. A trace shows data, inode and flush for every method, because each write changes the modification time.
