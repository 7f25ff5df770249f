# An ID index for a billion payments

## Problem

With random IDs, the gateway on Pebble fell from 85,000 payments/s to 18,000 at 104 million IDs and 7,800 at
188 million. Pebble has one filter block per table, so once the filters outgrow its cache, a lookup reads a whole
filter in each level. At 10 bits a key, a billion IDs have 1.25 GB of them.

All figures below are single runs on a shared 32-core machine with a load average of 50 to 130. Its disk did
8,700 random reads/s at a queue depth of 1, and 55,000 at 64. The measured process was in a cgroup of 1 GB, which
includes its page cache. Reads per payment are more reliable than rates.

## Options

| Option | Reads for a new ID | Verdict |
|---|---|---|
| Pebble with 512 MB of cache and hashed keys, with or without filters in the last level | One data block for the last level, while the upper levels' filters and all index blocks fit | Half the speed and ten times the reads at 64 million |
| A hash table on disk, updated in place | 1, at any size | Not built. It writes a page per payment, and one lost write is a false "absent" |
| Sorted runs for each day | One for each of 8 days and the undated IDs, since an ID is unique across them | Not built |
| Record logs for each day, and one hash trie of sorted runs (chosen) | One for each level that is not cached | |

Whole records, in batches of 1,000 lookups and appends, on an otherwise idle 8-core machine, in 1 GB:

| Millions held | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|
| Chosen: thousand payments/s | 156 | 161 | 173 | 153 | 132 |
| Pages read / bytes written each | 0.02 / 208 | 0.06 / 324 | 0.05 / 333 | 0.06 / 172 | 0.08 / 218 |
| Pebble with all filters: thousand payments/s | 115 | 109 | 94 | 78 | 66 |
| Pages read / bytes written each | 0.00 / 783 | 0.01 / 569 | 0.27 / 1,297 | 0.46 / 1,902 | 0.82 / 3,310 |

The chosen store was resident in 31 to 51 MB and took 129 bytes of disk a payment; Pebble was resident in 406 to 728 MB.
Its variant without filters in the last level exceeded the memory limit before its first sample, and
has no figures. That variant might do better at a billion keys, which the disk could not hold as whole records.

Structure favours the same choice. The ledger's digest covers records in order of execution,
which a log has and a sorted table has not. A day is dropped by deleting files. Merges move 16-byte entries, not
records. A damaged index is rebuilt from the logs. The cost is not strictly constant: each level adds a read, and
holds 16 times more.

Hashes are uniform, so a key's bucket is computed from its hash, and a run needs nothing in memory. There is no
write-ahead log: a manifest each second makes a prefix of the commits durable, and history has the rest.

## Tuning at a billion keys

The store alone, in batches of 1,000, while the merge that rewrites the last level runs:

| | Lookups and appends/s | Pages read each | Resident |
|---|---|---|---|
| 12.8 filter bits a key | 40,000 to 49,000 | 1.3 to 1.7 | 37 MB |
| 5 bits in the last level, and merges evict their own pages | 64,000 to 74,000 | 0.84 to 0.92 | 42 MB |

Before that merge began, the two read 0.64 and 0.57 pages, so most of the gain is probably the eviction. A run with
the eviction alone showed 110,000/s and 0.5 pages, but it was invalid: the previous run's pages were still cached
outside the cgroup. Deep merges were later throttled to a quarter of their speed; that gain is not measured.

## Through a gateway

| Load, a billion keys held | Result |
|---|---|
| Closed loop, 60 s, cold cache, the last level being rewritten | 51,600/s; 0.86 pages read, 1,460 bytes written and 78 µs of CPU a payment; 150 MB resident |
| 50,000/s open loop, with lookups on the dispatcher's goroutine | 28,000/s for 10 s, then almost nothing |
| 50,000/s open loop, with lookups on the callers' goroutines | Killed for exceeding 1 GB |

The open-loop runs start with a cold cache, fall behind, and never recover. With 100 million keys, 100,000/s did
the same at 800 MB. Reading the code gave two causes. Each call started up to 64 goroutines before it had a read
slot, so 2,000 waiting calls parked 50,000, whose stacks displaced the page cache. And a call that the full queue
refused still looked up all its IDs, ahead of accepted calls, at every retry. Now a goroutine starts only for a free
slot, and a refused call costs one lookup. That ended the kills, but not the collapse:

| A billion keys held, open loop | 64 MiB of batches decoded | 16 MiB decoded, and the rest wait as bytes |
|---|---|---|
| 120,000/s, on one index | 2,200/s over 70 s; 500 MB resident | 59,000/s; 422 MB |
| 50,000/s, cold cache | 5,200/s, on an 8-core machine with another disk | 50,000/s for 300 s; not run on that machine |

64 MiB is three times what the queue accepts. My reading is that the excess was decoded, refused and retried in a
loop, and that its memory displaced the filters; I did not measure the two effects apart. docs/outbox.md has the curve.

## Open files and CPU time

The soak's gateways went from 40 open files to 74. Listing them showed mostly idle connections, which clients kept after any
burst; they now close after 2 s. The rest was the index, which gained 16 files at 8 million keys and 256 at 134 million. The runs that one merge writes
now share a file, so those steps are 1 and 16. A file stays until its last run is replaced. Aligning each run with padding
left bytes that no checksum covered, which the damage test found, so all headers now come first.

The root's filters, at most 13 MB, stay in memory, which saves up to four system calls a lookup. The table in memory
is chained by the upper bits of the hash, so it needs neither a map nor a full sort. A large append hashes its keys on several goroutines, and
syncs in the background. Together these halve a rebuild's indexing; they were not measured apart. The runs at a billion keys were not repeated.

## Wrong guesses

- I planned records of 30 bytes, with a hash in place of the instruction. A lookup must return the whole payment
  while archives are offline, so a billion take 127 GB, and the benchmark fills only the index.
- The first benchmark showed 50,000/s at a p99 of 19 ms, and 0 pages read: the load had bypassed the gateway. It now
  requires that the index grew by exactly the saved payments.
- `Verify` first skipped records that were out of order, and kept a copy's cutoff. Either let a forged copy pass.
