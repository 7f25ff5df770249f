# The cost of a gateway's indexes

## Problem

The outbox, the incoming index and the statement index took about 12 of the 27 µs that a payment in a batch cost its gateway, with at most 2 million IDs held.
The roofline for indexes is 0.9 µs, and 0.7 for hashes. The formats had to stay as v0.4.0 reads them, which fixes SHA-256 for each key and page.

All figures are **single runs** on four shared cores of an AMD EPYC virtual machine. Equal builds differed by up to a quarter. A `pread` from the page cache takes about 1 µs there.

## The record store

`go test ./internal/storage/recordstore -run '^$' -bench 'Cost$' -benchtime 1x -args -records N` gives µs of CPU time. An append includes its share of merges.
A recent key is one of the last 400,000. Each row adds one change.

| On tmpfs | Million records | Append | Absent key | Recent key | Random key |
|---|---|---|---|---|---|
| Before | 4 | 1.64 | 2.74 | 70 | 91 |
| A GMAC tag of each written or proved block | 4 | 1.63 | 1.38 | 21 | 25 |
| All keys tested in memory first, with prefetches; reused buffers and descriptor | 4 | 1.38 | 0.38 | 9.3 | 11 |
| The same | 10 | 1.67 | 2.66 | 14 | 21 |
| Reused append buffers and memory tables | 10 | 1.31 | 2.75 | 13 | 24 |
| Merges by bucket, without a branch for each entry | 10 | 1.21 | 2.55 | 13 | 21 |

| 100 million records on disk, beside other load | Append | Absent key | Recent key | Random key |
|---|---|---|---|---|
| Before | 2.97 | 14.6 | 72 | 144 |
| All of the above, and a size ratio of 2 in place of 4 in the root (not measured by itself) | 1.75 | 13.4 | 23 | 178 |
| With several runs in each node, as the incoming index has | 1.48 | 19.5 | 34 | 158 |

Every verified read had opened the hash file and hashed 20 KiB, so the filters' false positives cost more than all other lookups together. A tag proves 4 KiB, or one filter.
Several runs in a node trade lookups for appends. Each received payment appends at least two keys to the incoming index, and only returns read it.

**A wrong guess:** I expected the gain for absent keys to carry over to the disk. It did not, because merges evicted the second filters and the root's entries from the page cache,
which tmpfs ignores. Keeping them, at most about 270 MB, took `BenchmarkAbsentKey` at 100 million keys from 7.0 to 2.8 µs. The table's runs were not repeated with that.
A repeat of an old payment still reads the disk, and is no cheaper than before.

**Not built:** filters of depth 1 in the heap would save about 1.5 µs, for up to 134 MB that grow with the IDs. With `mmap`, a stalled disk would block the garbage collector, and so the replica.

## The statement index and the incoming index

The statement writer checked the MAC of its whole table, and hashed its last frame twice, every 50 ms. It now compares the table with a copy, keeps the hash state, and decodes no settled payment.
`BenchmarkIndexer` went from 115, 238 and 524 ns to 105, 114 and 218 ns for each payment of the cluster, at own shares of 0, 6 and 50%. The rest at 0% is mostly the system calls of a write, so it now writes every 200 ms.
The incoming index reads only the incoming partition, decodes each entry once, and passes the keys to the store.

| Seconds in a profile of 20 s, four replicas, 50,000 payments/s | Busiest firm, before | After | Least busy, before | After |
|---|---|---|---|---|
| Statement index | 1.13 | 0.31 | 0.54 | 0.13 |
| Incoming index | 1.30 | 0.65 | 0.43 | 0.13 |
| Searches of the store | 1.12 | 0.53 | 0.17 | 0.03 |
| Flushes and merges, before the new size ratio | 0.64 | 0.58 | 0.19 | 0.17 |
| Marking, sweeping and scavenging | 0.82 | 0.51 | 0.32 | 0.20 |

The collector's headroom stays at 64 MiB. Marking is under 2% of the process, which bounds what 192 MiB more could gain.

## Restores (H11)

Commit 06f417b0 downloaded all first filters before the second ones, since every lookup needs only those. `BenchmarkRecovery` with 250 million keys saved 6,261 payments a second with it,
and 7,821 with the build before all these changes. Both still had a backlog when the 20 s of load ended. The first run shared its cores and disk with another benchmark, so it proves no loss, but it shows no gain. The change is reverted.

## The soak's open files

`soak --duration 6m --rounds 10 --rate 20000` ran beside a benchmark on the same four cores. It matched 7.2 million payments without a violation, and **failed** on its p99 and on three disk sizes.
In the gateway with the most descriptors, the medians of each tenth were 25 to 42 sockets, 5 to 8 index files and 12 others; sockets ranged from 5 to 144.
So the count mostly follows connections. That run never filled the root. The cost of a lookup and an append does grow with the index, as above, but whether that caused the hour's p99 is still not shown.
