# Execution after staging: cache misses and packed accounts

**Problem.** Every replica executes every payment, so on one machine only CPU time counts, and workers do not help. At the HTTP peak of 31 replicas on 32 cores (d977876c), execution
took 0.96 µs a payment and 26% of all samples, against 0.55 µs in `BenchmarkBlock`:

| Part | ns | Cause |
|---|---|---|
| Decoding | 170 | Unpacking both accounts |
| Finding the accounts | 260 | An index slot and a record of 1.6 cache lines for each |
| The undo log of an open snapshot | 155 | A slice that grew for each view, in fresh memory, and a bitmap |
| Balances and their history | 190 | Two more cache lines for each account |
| Results, splitting payloads, the rest | 185 | |

A cache line cost about 25 ns there, although it was prefetched. **The roofline** is four lines (one to find each account, one for each balance), the payload and about 450 instructions, or about 250 ns.

## What each change gains

`BenchmarkBlock` with uniform accounts, envelopes and an open snapshot. The versions ran at the same time on four cores of a busy machine, and each figure is the median of 40 samples.
The machine's speed varied by 30% between series, so only figures in one row compare.

| Change | CPU ns before / after | Kept |
|---|---|---|
| Seven balances and their generations in one cache line; undo logs from a pool (9cec1540) | 527 / 451 | Yes |
| The only index keyed by packed IBANs, with 16 bytes of key for each account (a393d7fd) | 451 / 422, and 400 / 370 | No |
| Results in one call, a short encoder of ordinary results, varints as words | 370 / 354 | Yes |
| A second index of packed IBANs, built under heavy load, and no workers with it (blocks of 10,000) | 544 / 344, and 493 / 350 | Yes |

The last row was also measured in a real cluster of four at its HTTP peak, with each version on two replicas, after the index had been built. In two runs with the roles exchanged, execution took
0.94 to 1.23 s in 13 s without the index and 0.78 to 0.88 s with it: about 535 and 395 ns a payment. The first row was not resolved in separate cluster runs, whose noise exceeded it.

## One line for a balance

The generation that records when a balance changed also says whether the newest view has saved it, so the bitmap is gone. Opening a view starts no generation: at 100 million accounts all
1,526 pages would then renumber in the same block, for an estimated 120 ms. Writes of the view's own generation are saved even if they repeat, and count toward its end, which bounds the duplicates.
A test of that bound found that closing an unused view skipped the removal of duplicates.

## Three ways to skip the unpacking

| Design | For | Against |
|---|---|---|
| Key the only index by packed IBANs (a393d7fd) | One path, and no warm-up | Every start packs every account: a restore took 91 ms instead of 44, and 1.0 s instead of 0.5 at 30 million. 1.6 GB more at 100 million. Transfers in the old layout became slower |
| A cache that misses fill (not built) | No cost at a start; fits any ledger | Uniform traffic over 3 million accounts would miss a third of the lookups in its first 10 s |
| **An immutable second index, built in the background under heavy load** | A start and the standard load pay nothing. A miss takes the old path, so it needs no updates and no locks | 32 bytes an account. The build took 0.54 s at 3 million, two fifths of it page faults, so it pays only after about 4 million payments: **a peak of 10 s on one machine gains little** |

A key that is found proves that the account's bytes are valid, so the decoder checks only their size. It shares the code before and after the accounts with `Decode`, and the rules are the same functions.

## Wrong guesses

- Packed keys would save 165 ns. With full validation and the general decoder they saved 30. The rest came only without validation, without clearing the 400 bytes of `Fields`, whose pointers take write barriers during a collection, and with one line in place of two.
- Packing without a branch, as four words, would be several times faster. It took 36 to 40 ns against 38 to 46 (de9e097d).
- A bucket's first line would do. A fifth of the searches continue in the next bucket, which was 50 ns a payment in the profile until both were prefetched.
- Workers would be nearly free. With the index they saved a fifth of the elapsed time, and added 140 ns of CPU time.

## Large states

The longest block while the index grows takes 10 ms at 30 million accounts and 16 ms at 100 million (`BenchmarkLongestPause`, one run; 580 ms before). The activation of version 5 still scans
all accounts in one block. Checking IBANs eight characters at a time took a generated genesis from 473–539 to 378–454 ns an account.

[State sync](../docs/internals/state-sync.md#the-start) has the rejoins with opened accounts. An empty disk received 126 MB/s at both sizes, from three peers. With all four replicas and the load on four busy cores,
30 million accounts took 1.0 s after a pause, 5.0 s after a crash and **12.1 s with an empty disk**; a run beside a compiler took 0.8, 9.7 and 14.3 s.

## The gateway's stores

At the HTTP peak of four replicas, `recordstore` and `pagefile` took 11% of all samples, or about 2.3 µs for a payment sent and received. With 31 replicas, appends took 2%.

| Change | Before / after | Kept |
|---|---|---|
| A flush distributes its entries by their leading bits, in place of following the hash chains | 0.15 and 0.23 / 0.05 s of a replica's 13 s, in one mixed cluster | Yes |
| A lookup keeps the rest of the log's block that it has proved | 9.9 to 10.3 / 6.9 to 7.0 µs for a key of a repeated batch (`BenchmarkCost`); random keys are unchanged | Yes |
| The statement index prefetches each payload before it scans it | 0.17 and 0.12 / 0.21 and 0.19 s, in that cluster | No |

That scan is the only part that every replica repeats for every payment: about 40 ns. The largest remaining part is SHA-256 of each key, three times a payment and 0.6 µs in all. Another
hash would change the format of the index, which the previous release must still read. A repeated payment still reads and proves 4 KiB of the index.
