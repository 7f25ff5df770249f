# Account table and snapshots

**Problem.** Every replica executes every payment, so 100 ns a payment is 1.2 cores across 31 replicas at
400,000/s. A Go map had been measured at 680–880 ns a payment on 3 million accounts. The goals were
200 ns, well under 250 MB, no pause for a checkpoint, and a restore of a few hundred milliseconds.

All numbers are from `internal/ledger`'s benchmarks on a shared 32-core EPYC, with uniform accounts,
which is the worst case for caches. Load from other work moved them by up to 2×, so only versions that
ran alternately are compared.

## Layout

Records of 37 bytes (length, ID, owner) and balances of 8 bytes are in separate byte pages, which are
also the snapshot chunks. The index is 32-bit slots, half full, with the spare high bits as a hash tag.
That is 160 MB for 3 million accounts, with no pointers to scan.

- The hash is `maphash` with a random seed, so members cannot flood a probe sequence. The index is
  therefore not in the snapshot. Rebuilding it takes 21 ms on 32 cores and 145–230 ms on one, and a restore
  that only adds accounts keeps it: 7 ms.
- Zero-padded IDs without a length byte would save 3 MB. Not chosen: an ID with trailing zeros would
  equal a shorter one only when their hashes collide, which would differ between replicas.

## Overlapping cache misses

A transfer touches two slots, two records and two balances. With 8 accounts, all in cache, it costs
95–165 ns, which is the floor. Instructions are decoded in groups of 64 and their memory is requested first.

| Version, ns a transfer in requests of 100 | Series 1 | Series 2 | Series 3 (busiest) |
|---|---|---|---|
| Plain loads in tight loops | 317, 351, 414 | 311–436 | |
| Plain loads, huge pages (`MADV_COLLAPSE`) | 325, 343, 348 | | |
| Prefetch instruction, one call an account | 172, 227, 270 | 158–278 | 208–433 |
| The same with huge pages | 185, 206, 219 | 144–196 | |
| One call an address, slots prefetched between decodes (cae322d) | | 260–466 | |
| Addresses collected, one assembly loop (chosen) | | | 178–276 |

Wrong guesses:

- Plain loads would do as well as prefetches, and need no assembly. They are 1.6 to 2 times slower.
- Spreading prefetches between decodes would hide their latency best. It lost most of the gain: the profile
  put 40% of all samples on the prefetch itself. It appears to hold up retirement until its page walk ends,
  so only densely issued prefetches overlap.
- TLB misses would make huge pages the large gain. Alone they gained nothing for groups; with prefetches
  about 10%, and 20% for single transfers. Adopted only later; see the next section.

## Huge pages and prefetching across requests

In a real cluster at its peak, execution was 31% of a follower at K=100 and 10% at K=1. Page tables are cold
there, and payloads left the caches 100 ms earlier, which the microbenchmarks understate.

1. `Restore` allocates records, balances and index as three contiguous slices with `MADV_HUGEPAGE`.
2. The executor prefetches each payload. Splitting it into items was a chain of dependent cache misses.
3. Requests of few instructions are prefetched in groups of 32 through `application.Prefetcher`.

| `BenchmarkExecute`, ns an instruction, alternately on a busy machine | K=1 | K=100 |
|---|---|---|
| Before | 1,286, 1,227, 1,185 | 268, 303, 283 |
| 1 | 945, 755, 807 | 240, 171, 155 |
| 1 to 3 | 570, 449, 513 | 207, 212, 179 |

The host's speed varied by 30% between cluster runs, so the next table divides CPU time by that of SHA-256,
which is fixed work. It sums the profiles of 14 followers at the peak, one run each.

| Relative to SHA-256 | Before | Whole heap on huge pages | 1 to 3 |
|---|---|---|---|
| K=100: prefetch instructions | 1.21 | 0.59 | 0.64, with payloads |
| K=100: splitting payloads | 0.47 | 0.47 | 0.18 |
| K=100: everything but execution | 9.8 | 10.1 | 9.9 |
| K=1: execution | 4.7 | | 1.8 |

So the rest of the heap gains nothing from huge pages.

The first version copied each chunk into the table. Ten simultaneous restarts then took 894, 689 and 729 ms against 745,
609 and 652, and 60 MB more, from garbage chunks. `Source.AppendChunk` now reads straight into the table: 900,
655 and 666 ms against 693, 661 and 685, with equal memory. The first run of each series is slower, probably because
the host must first back the huge pages. Go zeroes recycled heap memory before the advice, so a table
that gets such memory keeps small pages until `khugepaged` merges them: 127 to 149 of 160 MB were huge at once.

## One probe, and profile-guided optimization

The host's variation cancels if the versions run in one cluster, each on every fourth replica. These are median CPU
milliseconds of six followers during 5 s at the peak, in two runs. "Second round" is the section above and that of
[signatures.md](signatures.md).

| Version | K=100 | K=1 |
|---|---|---|
| Before | 5,075; 4,810 | 4,870; 4,810 |
| Second round | 4,710; 4,320 | 4,455; 4,345 |
| And execution reuses the account that the prefetch found (chosen) | 4,665; 4,335 | 4,440; 4,390 |
| And `-pgo` with the profiles of both peaks | 4,555; 4,380 | 4,565; 4,395 |

- Reusing the account is within the noise of a whole replica. In the profiles of a third such run, execution took 8.36,
  6.60 and 5.74 s in the first three versions, and the microbenchmark had it faster in five pairs of six.
- Profile-guided optimization gains nothing: the time is in assembly, system calls and cache misses. It would also
  recompile every dependency, in 4 minutes of CPU time.
- Prefetch groups of 32 or 128 instructions were no faster than 64: medians of 197 and 217 against 189 ns.
- With huge pages I expected prefetches between decodes to pay at last. In two runs of one mixed cluster, execution
  took 15.9 s against 13.7, so dense prefetches stay.
- Three small changes together gave 13.3 s against 13.7, under 1% of a replica, and were dropped: an unrolled ASCII
  test, writing a group's results after executing it, and more spare capacity in reply caches.
- One binary hashed IDs 2.6 times slower than a copy of the same file in the same cluster. The cause is unknown; it
  limits how small a difference these runs can show.

Peaks on tmpfs in thousand instructions/s, alternately on a busy machine:

| Version | K=100, 4 s | K=1, 4 s | K=1, 8 s | Largest replica, MB |
|---|---|---|---|---|
| Before (f327b27) | 600; 672; 615 | 49.8; 54.5; 47.7 | 46.5; 49.5; 54.8 | 348–388 |
| The ledger and signature changes | 685; 678; 625 | 52.5; 54.5; 52.8 | | 306–322 |
| With other changes, which include fewer blocks at the peak (3e2dd17) | 715; 722; 747 | cut off; 51.4; 59.7 | 57.0; 59.6; 59.3 | 288–308 |

At K=100 a follower now spends about 27% on execution, 20% on signatures, 17% in system calls, 8% on SHA-256 and 7% on TLS.

## Capture

Copying a page on its first write is the usual design, but at 40,000 payments/s the first block after a
capture writes to nearly all 46 balance pages, so it would copy 24 MB (240 MB at 30 million accounts) on the
execution path and double the balances' memory. This was rejected on that arithmetic and not built; a restore
that copies and sums the same pages takes 7 ms.

Instead, an open snapshot keeps an undo log for each page: the first write to a balance saves the old value.
The saving goroutine copies one page at a time under the ledger's mutex and applies the log. A capture takes
34–53 µs. Listing accounts for an export uses the same views.

At the peak of 31 replicas, the bitmap of preserved balances was 5 to 9% of a replica's profile: a cache miss that
no prefetch covered. Prefetching its word took a transfer during a capture from 428, 447, 405 and 451 ns to 398, 428,
353 and 409 ns, alternately on a busy machine, against 264 to 305 ns without a capture in both versions.

## Reply caches

A session's cache is two append-only arrays, so a capture copies slice headers and replies alias them.
Trimming by reslicing alone would let a client pin a 2 MiB array behind each of 1,024 sessions, so the arrays
are compacted once more than half is dropped. A block of 1,000 single-instruction requests makes 36
allocations; one of 10 requests of 100 makes 3.
