# State transfer

**Problem.** A rejoin takes (state + block tail) ÷ spare link rate. Commit 446c0b1 fetched all 24 MB of balances of a
checkpoint that was up to 32 MiB of blocks old. At 120 Mbit/s, with 10 MB/s to spare, that is up to 5.7 s before any duplicate.

## What to send

Three million realistic accounts, after one million uniform payments of log-normal amounts:

| Encoding of the balances | MB |
|---|---|
| Raw chunks | 24 |
| zstd of each chunk | 11.2 |
| Huffman code for each byte position | 8.8 |
| zstd for each byte position (used without a base) | 8.5 |
| Changed balances, Huffman | 4.86 |
| Changed balances, zstd (used with a base) | 4.86 |
| The same with exact knowledge of the changes | 4.65 |

| Payments missed | 3 million accounts: Zipf / uniform, MB | 30 million |
|---|---|---|
| 60,000 | 0.19 / 0.44 | 0.31 / 0.68 |
| 320,000 | 0.63 / 1.96 | 1.01 / 2.55 |
| 1,000,000 | 1.42 / 4.92 | 2.20 / 6.96 |
| 2,400,000 | 2.56 / 7.57 | 4.10 / 15.1 |
| Compressed chunks, any number | 8.5 | 85 |

These are from `BenchmarkTransferSize`. Real clusters under `bench`'s load fetched 0.42 MB after a cut of 6 s, and 1.0 MB
with 30 million accounts after a restart. Compression alone would do at 3 million accounts on 120 Mbit/s, but neither on
10 Mbit/s nor at 30 million, so both stay. zstd equals Huffman coding here, and also serves chunks that are not numbers.

A server knows what changed from one byte per account: the generation of its last write. Generations merge as they age, so
the list overshoots by about 5%. Not built: a bitmap per generation (2 bytes per account for 16 coarse generations), and set
reconciliation without history (at least 16 bytes per change against 3 to 5).

## What the commitment costs

One core of a busy machine, in ms. A flat SHA-256 of every balance chunk took 21 and 260.

| Payments since the last capture | 3 million accounts: Zipf / uniform | 30 million |
|---|---|---|
| 6,000 | 8 / 8 | 13 / 21 |
| 40,000 | 22 / 25 | 40 / 73 |
| 320,000 | 35 / 33 | 134 / 264 |
| 2,400,000 | 34 / 48 | 270 / 332 |

**Wrong guess: a Merkle tree makes a rejoin cheaper.** Eight seconds of load touch most 512-byte leaves, and the full tree
is slower than a flat hash. It pays for the second and later captures of a demand, which is what liars can ask for: their cost follows
the load and not the size of the state. Durable checkpoints still hash every changed chunk whole. They write it anyway, and a
flipped bit in memory would otherwise be stored under a hash that it does not have.

## Frequent roots or roots on demand

`scenarios/restart-and-cut-ten.toml`, 31 replicas on one idle 32-core machine and one disk, three alternating runs. Commit 446c0b1 ran
its own load generator. The frequent variant is commit b78e1b7.

| | 446c0b1 | On demand | Frequent |
|---|---|---|---|
| Ten restart, worst, s | 1.88, 1.11, 1.24 | 0.53, 0.96, 0.64 | 0.62, 0.61, 0.81 |
| Ten cut for 6 s, worst | 0.57, 0.33, 0.39 | 0.34, 0.31, 0.27 | 0.31, 0.31, 0.26 |
| The same, median | 0.39, 0.31, 0.36 | 0.34, 0.28, 0.25 | 0.21, 0.23, 0.20 |
| Ten paused for 6 s, worst | 0.52, 0.36, 0.38 | 0.38, 0.43, 0.45 | 0.54, 0.49, 0.88 |
| p99 with no fault, ms | 47, 27, 29 | 29, 29, 29 | 45, 29, 33 |
| p99 in the 2.3 s after the heal | 180, 130, 159 | 118, 121, 123 | 155, 146, 114 |
| Peak memory, MB | 315, 315, 319 | 334, 338, 340 | 345, 354, 351 |

Frequent roots save 50 to 130 ms of the median and nothing of the worst case, and every replica pays all day. **Chosen: on demand.**
The last column is also the most that liars can impose by asking. Longer cuts were not timed here.

**Wrong guess: block time is the shared clock for captures.** It advances only twice a second. Captures follow multiples of
a power of two that each replica derives from its own block rate. The grids nest, so replicas that disagree still meet. A purely
local rate limit would have let liars put replicas out of phase.

## What tracking costs without a fault

Commits 065b06a and 4971ee8, alternately, on tmpfs:

| | Before | After |
|---|---|---|
| Uniform transfer, ns | 386, 407, 359 | 349, 420, 420 |
| Peak, thousands/s, first series | 377, 647, 645 | 558, 585, 596 |
| Second series, in the other order | 619, 645, 622 | 426, 605, 628 |
| p99 at 40,000/s, ms | 36, 17, 15 | 29, 20, 24 |
| Memory, MB | 320, 326, 334 | 326, 332, 328 |

The medians put the loss at 3 to 9% of the peak; the host was noisy. The likely cause, not profiled, is one more cache line for each balance
that is written. Keeping the generation in the balance's own cache line would avoid it, but a page would no longer be a chunk as it is.

## Smaller findings

- A replica that resumed from a pause read an old durable certificate from its socket, and fetched 3.3 MB instead of 0.4.
  With tracked chunks it now waits up to a timeout for a transient checkpoint.
- Stopping replay while waiting for a target took a replay of 6 MB on a thin link to 1.9 times its limit. Up to 8 MiB, replay now goes on
  until a checkpoint above the tip is certified.
- Fetched chunks stay in memory instead of the store. A crash during a transfer loses them; in return there is no failed restore to recover from.
- Responses that are in transit when the target changes were requested again, until [late peers](bugs/r340-late-peers.md) made such changes common.
