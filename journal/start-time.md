# Start time

**Problem.** A replica opened its ports only after loading its state. With 30 million accounts, restarts took 4 to 11 s at five sites,
and the variation had no known cause.

`BenchmarkStart`, 30 million accounts from the page cache, 8 threads of a busy machine, by CPU profile:

| | Core-seconds before | After |
|---|---|---|
| Reading 1.35 GB into new pages | 1.3 | 0.7, unchanged code |
| Checking it: SHA-256, then CRC-32C | 1.25 | 0.1 |
| Index: compare-and-swap at random slots, then partitions that fit a cache | 3.0 | 2.3, much of it page faults |
| Wall time | 1.26 s | 0.46 to 0.63 s |

**One cause of the variation.** If any page of a large allocation was used before, Go clears all of it, on one core and before the ledger can ask for huge
pages. In a test program, `make` of 1.1 GB took under 9 ms in 8 runs and 0.93 to 1.07 s in 4. The benchmark hid it, because it
returned memory to the kernel between runs. Tables are now allocated uncleared.

**Overlap.** Loading is treated as a transfer from the own disk: the chain starts at genesis with a floor, and jumps once the state is there.
The target and its manifest arrive meanwhile. Replaying the own log then stops, since differences from the snapshot cost
1 to 2 MB where the log can hold 240 MB.

`scenarios/restart-30-million.toml` on an idle 32-core machine, three alternating runs of three restarts:

| | 446c0b1 | Now |
|---|---|---|
| Worst rejoin, s | 8.08, 2.48, 1.13 | 0.64, 0.50, 0.60 |
| Median | 2.65, 1.82, 1.10 | 0.62, 0.49, 0.45 |
| Peak memory, MB | 2,040 | 2,460 to 2,490, on the rejoiner |

Keeping differences encoded until the restore, and reusing buffers, took the worst rejoin from 1.01 s (one run) to those figures.

**Not built: mapped tables and a stored index.** The start is therefore still linear, at about 0.1 core-seconds per million accounts. A mapped page can be evicted and read
again unverified, a read error becomes a SIGBUS during execution, and a stored index needs a hash whose seed can be saved, which
`hash/maphash` is not. A stored index is the next step if 4-core machines or 100 million accounts matter.
