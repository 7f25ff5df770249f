# Checkpoints of a gateway's indexes

## Problem

A firm that lost its outbox could not pay for 4 to 8 hours, from history or from a backup, and for a week if it had one
year-old undated payment. The ledger's digests cover records in order of execution, so they prove nothing about a page or a
filter without a pass over everything.

## Hashes

| Option | Manifest for 1 TB | First use of a page reads | Verdict |
|---|---|---|---|
| A hash of each page in the manifest | 2 GB | 16 KiB | The manifest is written every second |
| A hash of each 64 MiB | 0.5 MB | 64 MiB | Random lookups would download the whole index first |
| Hashes inside bucket headers and frames | 20 MB | 4 KiB | A new layout of every file, and a separate scheme for logs |
| Two levels: extents of up to 64 MiB, pages of 16 KiB (chosen) | 0.5 MB | 16 KiB, and 128 KiB once for each extent | The files of format 2 stay as they are |

These sizes are computed; only the last was built. The end of a growing log is split into powers of two, so an extent's name depends
only on its content. Then the objects that the store lacks are exactly what has changed, the publisher keeps no state, and gateways of one
lineage share their records' objects. A restore only writes the manifest: a missing page is a damaged page, and both are downloaded.

## Who commits

The first design had the paying session commit the hash. Any session of the member may instead, by compare and swap. It is no weaker,
since any of them can claim the paying session. It lets a member that only receives publish its incoming index without a claim. And
the publisher need not change at a takeover, which would upload all runs again, because each gateway merges its own.

A restore confirms the hash with an ordered instruction. An answer of f+1 replicas can be from before a suspension.

## Undated payments

| Option | Verdict |
|---|---|
| The ledger lists the blocks | Unbounded state |
| It keeps a bounded list of ranges | Ten payments a day for a year would merge into ranges over most of it |
| Each block's first undated result names the previous block (chosen) | 8 bytes of state a member, and about 5 bytes a block |

The link reuses a tag that a4ee3aa decodes. Payments of version 2 have no link, so that history is still scanned.

## Second filters

With the existing filters, one new ID in seven passes one of them and reads a page of entries: 1,800 requests a second for the busiest member.
That worked at 100 million keys and collapsed at a billion. SeaweedFS served only 360 random reads of 16 KiB a second, with 64 in flight.

| A billion keys, 12,000 payments/s offered, shared machine | Result |
|---|---|
| One filter a bucket | 3,500/s for three minutes; the backlog never ended |
| Larger filters | Not built: `id-index.md` measured them as slower in 1 GB of memory |
| A second filter, read only after the first has passed (chosen) | About 150 requests/s; the backlog ended after 26 s |

The last run also had 16 transfers of 2 MiB in flight, not 6 of 4 MiB; the two changes were not measured apart. Second filters double the
download before the full rate, to about 105 s for a week, and add 4% to the index. In three alternating runs of `BenchmarkGrowth` at 12 million
records, a payment took 10.8 to 15.9 µs of CPU on a4ee3aa and 8.6 to 12.5 µs with hashes and second filters.

## Wrong guesses

- The loader synced only files into which it had itself downloaded, and not their directory. A power loss after a complete restore then
  lost a run that the store could since have deleted. The power-loss test found it.
- I planned a bitmap on disk of the downloaded pages. Verifying again after each start replaces it, and also finds damage early.
- I expected the incoming index to cost its indexing. With 31 gateways, serving the queries of one step a second cost more: 5.2% of the replicas' CPU
  samples, and 1.3% with a step every five seconds.
  With a step a second, the peak fell from 409,000–421,000 to 230,000–328,000 in three alternating runs. The runs after the change were too noisy to
  show how much of that remains: the medians were 307,000 and 230,000.
- A soak hour at 20,000/s stopped after 33 minutes without a violation. The soak deleted archive files without setting `offline_through`, so a replica
  with a new disk rightly never reported complete history.
