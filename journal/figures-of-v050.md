# Figures of v0.5.0

These sections were on [the performance page](../docs/performance.md) of v0.5.0. "This version" is v0.5.0, and a result is the median (range) of three runs that alternate with v0.4.0, unless it says otherwise.
The figures for instant payments came from a generator with the bug [M3405](bugs/m3405-phases-of-measure-member.md), and are probably too good.

## Separate machines

Each replica has 4 cores, round trips of 20 ms and a link of 1 Gbit/s, or 2 Gbit/s for the peak. The three busiest firms' generators have four further cores. The network is emulated in user space
on the same machines, and the page cache is full, as on a server that has run for a while. Both versions get the same generator. Latencies cover 20 s and peaks 30 s, after 5 s of warm-up.

The hosts withheld about 5% of the median machine's CPU time, and up to 63% of the worst one's. The firms on those machines set the p99.

| Measure | This version | v0.4.0 | Target |
|---|---|---|---|
| Single payments, all firms: p50, ms | 100 (93–112) | 95 (93–102) | 80 |
| The same: p99, ms | 271 (210–310) | 497 (348–982) | 110 |
| The busiest firm: p99, ms | 156 (145–200) | 190 (158–313) | 110 |
| Cores of the median replica with its gateway | 0.75 (0.74–0.76) | 1.01 (0.98–1.01) | 0.5 |
| Cores of the busiest firm's | 1.17 (0.96–1.29) | 2.46 (2.00–2.47) | 1.1 |
| While ten replicas are down: p99 without the busiest firm, ms | 384 (244–588) | 365 (269–4,674) | 165 |
| Rejoin of those ten after a restart, s | 1.9 (1.4–3.1) | 3.1 (1.9–3.3) | |
| Peak with equal senders, thousand/s | 679 (656–774) | 485 (483–530) | 1,000 |
| Replicas that were over a second behind at some time of that run | 2 (2–2) | 8 (7–12) | 0 |
| Memory of the largest replica at the peak, MB | 824 (813–887) | 632 (574–640) | 500 |
| Restart at the peak, one run, s | 1.7 | 0.8 | 2 |

These loads ran once each, and their latencies leave out the busiest firm:

| Load | p50 / p99, ms | Target |
|---|---|---|
| Standard load in batches | 80 / 129 | 75 / 95 |
| Standard load on the [payment stream](../docs/integrating/payment-stream.md) | 88 / 134 | 75 / 95 |
| 400,000 a second in batches, with one firm at 29% | 150 / 286 | |
| 20,000 single instant payments a second, until the final outcome | 164 / 2,544; the busiest firm's run did not finish | A p99 of 300 at twice that rate |

At 40,000 instant payments a second, the waits grew to over 10 s. At the peak, the slowest machine sets the rate, because the cluster [slows down](../docs/internals/timing.md#headroom-for-a-rejoin) for a replica that is behind.
[The journal](separate-machines.md) has every run, the profiles and the hardware's limit. Clusters of over 31 voters have not been measured on separate machines in this version.

## One machine

Here 31 replicas and the load share 32 cores, with data on tmpfs.

| Rejoin under the standard load, s | This version | v0.4.0 |
|---|---|---|
| Ten replicas after a cut | 0.27 (0.24–0.28) | 0.28 (0.24–0.37) |
| Ten after a restart | 0.50 (0.49–0.67) | 0.51 (0.49–0.57) |
| One over 60 Mbit/s, after a cut of a minute | 0.88 (0.81–0.92) | 0.93 (0.85–0.99) |
| The same with an empty disk | 1.43 (1.38–1.55) | 1.42 (1.41–1.42) |

The next peaks last 5 s each, and other tenants slowed the host during five of the six. The gateway's CPU time is measured with four replicas.

| Measure | This version | v0.4.0 | Target |
|---|---|---|---|
| Peak with equal senders, thousand/s | 256 (249–377) | 316 (261–317) | Twice v0.4.0 |
| Peak with one firm at 29%, thousand/s | 307 (269–353) | 238 (208–253) | |
| Gateway CPU time of a single payment, µs | 76 (70–77) | 258 (249–270) | 60 |
| The same in a batch | 20 (20–21) | 25 (21–25) | 10 |
| The same for a repeated payment | 26 (20–27) | 157 (152–179) | 1.5 times a new one |

Ten Byzantine replicas that flood the cluster remove 43 to 44% of the peak, in three runs of this version alone. With 100 million accounts, one of four replicas rejoined in 2.4 s after a crash and in 9.9 s
from an empty disk, in one run on loopback. Over 1 Gbit/s, the latter would exceed 10 s.

## Distance and packet loss

The table has the seconds until one distant voter of seven has rejoined under the standard load, on a host that defaults to CUBIC. Each range covers a cut, a restart and an empty disk,
with and without 10% jitter, in one run on 5 cores. "None" means no rejoin within 40 s. The bold cells are [known issue](../README.md#known-issues) R601.

| Round trip | Loss | This version | v0.4.0 |
|---|---|---|---|
| 20 ms | 0 | 0.6–1.8 | 0.7–2.8 |
| 20 ms | 1% | 0.6–2.2 | 0.9–18.9 |
| 20 ms | 3% | 0.9–**10.4** | None |
| 100 ms | 0 | 1.3–2.2 | 1.2–1.9 |
| 100 ms | 1% | 1.6–3.2 | None |
| 100 ms | 3% | 2.0–6.3 | None |
| 250 ms | 0 | 3.7–4.4 | 3.7–4.7 |
| 250 ms | 1% or 3% | **None** | None |

