# Baseline

The tag `baseline` is commit 1f3ccbe0b4893c582d84ae577da7d49120086a93, the first complete product. It ran alternately
with commit 6711fba on a quiet 32-core EPYC virtual machine: 31 replicas, 3 million accounts, each with its own `bench`
code. [first-release-performance.md](first-release-performance.md) has the method.

| Measure | Baseline | 6711fba |
|---|---|---|
| Standard load p50, ms | 19.7, 17.5, 18.0 | 20.6, 16.3, 16.2 |
| Standard load p99, ms | 89.7, 63.1, 64.2 | 37.7, 24.6, 23.7 |
| Peak on disk over 4 s | 448,273, 400,010, 451,878 | 458,056, 518,934, 515,612 |
| p99 at that peak, ms | 1,079, 1,070, 895 | 323, 281, 290 |
| Peak on tmpfs | 498,616, 588,512, 566,511 | 692,808, 623,431 |
| Peak at K=1 | 33,633, 37,184, 37,410, a view change in each | 47,498, 46,549, 48,317, none |

60 s of standard load with the leader killed after 30 s, one run of the baseline: every check passed, one view change,
no transfer, 378 MB. p50 / p99 were 20.4 / 77.8 ms before and 19.8 / 84 ms after; the commit gap was 62 ms.

Not everything improved. In `ten-leaders-dead.toml` the baseline's ten replicas rejoined in 1.25 s, and a later commit's
in 1.55 s on a contended host, one run each. After other outages in one scenario the later code took 2.7 to 2.9 s, which
the baseline did not run.

## Against bc3b820

Three alternating runs, both under the later suite's load generator. Rejoin ran apart, each with its own runner.

| Measure | Baseline | bc3b820 |
|---|---|---|
| Standard load p50, ms | 34.3, 19.7, 22.8 | 18.8, 17.2, 19.9 |
| Standard load p99, ms | 99, 71, 97 | 28.4, 26.4, 31.5 |
| Peak on disk over 4 s, thousand/s | 298, 359, 348 | 417, 413, 446 |
| Peak on tmpfs | 437, 489, 491 | 714, 682, 738 |
| Peak at K=1 | 33.7, 39.3, 34.4 | 49.8, 53.4, 56.0 |
| Rejoin of ten after a cut, s | 0.79, 0.99, 0.85 | 0.81, 0.53, 0.51 |
| After a restart, s | 1.81, 1.59, 1.88 | 1.40, 1.67, 1.39 |

Instances differ: the baseline's peak on disk is a quarter lower here than above, so compare only within a table. The later
checker found no requests in the baseline's logs, so the baseline's scenarios ran with its own runner and checker. That runner
cannot activate liars at a step, and the liar scenarios and 30 million accounts were not run on it.

## What misled in the suite

- **The failover at 80% of the peak was a growing backlog.** I suspected the 4 s peak, which is a burst, and scaled by a 15 s one.
  That was not enough: 349,000 of 445,000/s were saved. `bench` at 500,000/s kept p99 at 0.14 to 0.24 s without a history and reached
  1.3 s after 8 s with one. Recording cost only 0.7 cores, but one goroutine compressed, and the generator waited for it under
  its mutex. With concurrent blocks, 625,000 of 639,000/s are saved in the first 3 s and the backlog clears.
- **The fault-free p99 of scenarios.** The genesis snapshots are synced before a replica is active, and p99 by the second showed no
  rise at the start, with or without idling. Scenario references were 34 and 35 ms without idle time beside a standard load of 31 ms,
  and 23 to 28 ms with 8 s on another instance. The earlier 43 to 52 ms did not repeat; a disk without burst allowance is the likely cause.
- **A new machine's first run on tmpfs** saved 189,000 in its first second and 433,000/s overall. The runs after 100 GB were written once
  to tmpfs started at 570,000 or more.

## Commands at ten times the usual size

All grew linearly. The worst gap was `export payments`: 300,000 rows/s on one goroutine, a quarter of the rate of `verify`.
Reading and formatting several ranges at once took 2.4 million rows from 9.2, 9.2 and 9.7 s to 3.2, 3.5 and 3.5 s, alternately,
with equal output. Second was memory: `init` from a file of 30 million accounts used 7.4 GB and `verify` 3.2 GB. A buffer of
the right size and the replica's collector setting took them from 597 to 392 MB and from 350 to 268 MB at 3 million.

On the quiet machine the worst gaps were then `init` from a file and `export accounts`. [commands.md](commands.md) has the changes. At
30 million accounts they went from 61 to 14 s and from 43 to 12 s, and `submit` of a million rows from 16 to 11 s, one run each.
