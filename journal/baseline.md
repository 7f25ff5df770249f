# Baseline

The tag `baseline` is commit 1f3ccbe0b4893c582d84ae577da7d49120086a93, the first complete product. It ran alternately
with commit 6711fba on a quiet 32-core EPYC virtual machine: 31 replicas, 3 million accounts, each with its own `bench`
code. [docs/performance.md](../docs/performance.md) has the method.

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

## Commands at ten times the usual size

All grew linearly. The worst gap was `export payments`: 300,000 rows/s on one goroutine, a quarter of the rate of `verify`.
Reading and formatting several ranges at once took 2.4 million rows from 9.2, 9.2 and 9.7 s to 3.2, 3.5 and 3.5 s, alternately,
with equal output. Second was memory: `init` from a file of 30 million accounts used 7.4 GB and `verify` 3.2 GB. A buffer of
the right size and the replica's collector setting took them from 597 to 392 MB and from 350 to 268 MB at 3 million.
