# The first release on one machine

This is the record of commit 446c0b1. [docs/performance.md](../docs/performance.md) has the current figures.

Every replica, the load generator and one ext4 disk share a 32-core AMD EPYC virtual machine (Go 1.26.8), with TLS,
signature checks and fsync on. [first-release-distributed.md](first-release-distributed.md) covers separate machines.

The standard load is 31 replicas, 3 million accounts and 40,000 instructions/s of 100 bytes, open loop and skewed.
K is the number of instructions per signed request, 100 unless stated. Semicolons separate runs, and brackets hold
tmpfs runs. Bold figures miss the target. A dash means not measured.

| Mark | Source |
|---|---|
| None | A quiet machine, a new instance for each series of runs; its host withheld at most 3% of the CPU time. Product figures in sets of three are from commit bc3b820. Single ones, and those after them, are from 88f4e95, which adds two small fixes |
| ‡ | Commit 88f4e95 on a second machine of the same size, one run each, some beside other work |

## Results

The peer is CometBFT v0.40.1, tuned and executing nothing. The baseline is the git tag `baseline`. Both ran alternately
with the product for latency on disk, for the K=100 peaks and for K=1 on disk, and apart from it for the rest.

| Measure | Target | Measured | Peer | Baseline | Limit |
|---|---|---|---|---|---|
| Rejoin of ten after a 15 s cut, s | 1 | 0.81; 0.53; 0.51; **1.39**; 0.58‡ | – | 0.79; 0.99; 0.85 | 0.3 |
| The same after 1 / 5 / 40 / 122 s | 1 | 0.17 / 0.40 / **1.20** / **1.03**‡ | – | – | 0.3 |
| The same after 1 / 5 / 20 / 60 s | 1 | 0.13 / 0.27 / 0.49 / 0.92‡ | – | – | 0.3 |
| Rejoin of ten after a 10 s pause, s | 1 | 0.51; 0.39; 0.39; 0.63‡ | – | 0.63; 0.61; 0.63 | 0.3 |
| Rejoin of ten restarted after 15 s, s | 2 | 1.40; 1.67; 1.39; 1.40; 1.79‡ | One, after 30 s: 7.8; 27.9; 28.5 (6.0; 5.9; 5.8) | 1.81; 1.59; 1.88 | 0.5 |
| Rejoin of one after 3 s: cut / pause / restart, s | 1 / 1 / 2 | 0.12 / 0.15 / 0.63‡ | – | 0.17 / 0.25 / 0.62 | 0.3 / 0.3 / 0.5 |
| Rejoin of ten from empty / old disks, s | 3 | 0.67 / 1.13‡ | – | 1.73 / 1.74 | |
| 30 million accounts, 7 replicas on 8 cores: cut / restart / empty disk, s | 10 | 1.8 / 3.5 / 3.1 | – | – | |
| Backfill of a 15 s cut by ten, s | 8.75 | 3.6; 3.3; 3.4; 4.5; 4.1‡ | – | 3.7; 2.6; 3.8 | |
| One view and a commit after a 9-12-10 split, s | 1.5 | 0.17; 0.14; 0.20; 0.14‡ | – | 0.31; 0.22; 0.24 | 0.3 |
| p50, ms | 20 | 18.8; 17.2; 19.9; 15.4; **23.3**‡ (10.4; 10.2; 10.5) | 155; 129; 130 (58; 56; 57) | 34.3; 19.7; 22.8 (10.8; 10.8; 10.9) | 8 |
| p99, ms | 40 | 28.4; 26.4; 31.5; 21.7; 38.8‡ (14.7; 14.6; 15.7) | 253; 303; 200 (80; 78; 78) | 99; 71; 97 (15.2; 15.9; 15.6) | 8 |
| p99 with ten killed / without a fault, ms | 1.5× | 24 / 28; 25 / 23; 25 / 24; 30 / 36‡ | One killed: 520; 491; 523 (406; 398; 400) | 61 / 24; 72 / 34; 73 / 24 | |
| The same with ten cut off | 1.5× | 36 / 28; 26 / 23; 26 / 24 | – | 50 / 24; 58 / 34; 52 / 24 | |
| The same with ten paused | 1.5× | **52 / 28; 55 / 23; 50 / 24** | – | 129 / 24; 65 / 34; 112 / 24 | |
| p99 while ten rejoin, ms | 1.5× | **123–236** in 9 rejoins, 4 to 9×; **3.4 to 5.3×**‡ in 6 | – | 177–442 | |
| p99 with liars or bad clients, relative | 1.5× | 0.9–1.42×‡ in 11 scenarios; **1.52×, 1.56×, 1.57× and 5.0×**‡ in 4 | – | – | |
| Commit gap: leader stopped / killed / paused / cut off, ms | 100 / 250 / 1,000 / 1,000 | 18 / 61 / 595 / 589‡ | One killed: 487; 466; 475 (387; 380; 385) | 16 / 45 / 575 / 598 | |
| Commit gap: ten leaders dead / mute, s | 2 / 7 | 0.09 / 5.7‡ | – | 0.12 / – | |
| Sync storm: transfers, view changes | 0, 0 | 0, 0‡ | – | – | |
| Peak over 4 s, thousand/s | 400 | 417; 413; 446; 520; **376**‡ | Over 15 s: 77; 96; 75 | 298; 359; 348 | 550 |
| Peak over 4 s on tmpfs, thousand/s | 800 | **714; 682; 738** | Over 15 s: 181; 202; 200 | 437; 489; 491 | 1,400 |
| Peak over 15 s, thousand/s | 400 (800) | 518, unthrottled; **396**‡ (**690**; 818; 813; **799**) | As above | – | 550 (1,400) |
| Peak at K=1, thousand/s | 50 | **49.8**; 53.4; 56.0; 62.7‡ (55.0; 56.8; 59.5) | 23.1; 20.9; 21.7 (26.7; 27.4; 28.2) | 33.7; 39.3; 34.4 (45.0; 45.0; 48.1) | 60 if all verify |
| Memory of the largest replica, MB | 500 | 270–332 without faults; up to 377 with them | – | 349–516 | 200 |

No product run had a wrong answer or violated a promise. With 30 million accounts a replica used up to 2,346 MB.

On the quiet machine, the product's worst run is 4.3 times the peer's best in peak rate on disk and 3.4 times on tmpfs, and at least 4 times as good in
latency on both, and in rejoin time and commit gap on disk. Its rejoin was not timed on tmpfs. At K=1 the ratio is 2.2 on disk. On tmpfs it is 1.95, and 2.07 between the medians.
The peer did not sustain the load in its two slow rejoins.

Some instances throttle the disk from about 1.7 to 0.4 GB/s after 7 to 14 GB. On those, earlier commits saved 550,000/s
for about 7 s and then 100,000/s, which is 291,000 to 310,000/s over 15 s. The table's 15 s run was not throttled.

## Overload

The peak is that of a closed loop for the same time, on another new cluster.

| Twice the peak | Peak, thousand/s | Saved, target 90% | Refused | View changes | Memory growth in the last third |
|---|---|---|---|---|---|
| 31 replicas, tmpfs, 15 s | 690; 818; 813 | 119; 113; 109% | 31; 35; 37% | 0 | None |
| 31 replicas, disk, 15 s | 518 | 115% | 29% | 0 | None |
| 31 replicas, disk, 15 s‡ | 396 | **72%** | 42% | **2** | None |
| 7 replicas, tmpfs, 30 s | 1,981; 2,008; 1,864 | 109; 102; 119% | 45; 48; 40% | 0 | At most 0.3% |

What is neither saved nor refused at once waits in the clients' queues, so p99 is 3.5 to 5.3 s at 31 replicas. The saved rate
exceeds the peak, so the closed loop understates the capacity. A disk that is throttled in the middle of a run can still
cause [view changes](pacing.md). That is the likely cause of the miss‡, which followed the suite's peak and
latency runs; the disk was not measured meanwhile.

## Plots

Each point is one run. The first two plots are on tmpfs, where the peak over 15 s was 799,000/s; the third is on disk.

![Latency against load](plots/latency-by-load.svg)

![Latency through a failover](plots/latency-through-failover.svg)

At 639,000/s the commit gap was 48 ms, and nothing was refused. Latency is highest in the new cluster's first second.

![Rejoin time against outage length](plots/rejoin-by-outage.svg)

## Misses

| Miss | Bottleneck | Tried |
|---|---|---|
| Rejoin of ten after a cut, in three runs | Ten replicas fetch and execute at once on the voters' cores and disk. The 1.39 s run replayed all 15 s without a snapshot; it was not profiled | [Replay without storing, paced writes](rejoin-cost.md), [checkpoint interval](checkpoint-interval.md) |
| p99 while ten rejoin | About 12 CPU seconds of work in half a second on the voters' cores. On [separate machines](first-release-distributed.md#tail-latency-during-faults) it is at most 1.7× | [One bulk response at a time, scheduling classes](rejoin-cost.md) |
| p99 with ten paused | Not isolated. Their connections stay open, unlike those of killed replicas | Nothing |
| p99 under a flood of replayed requests (5.0×), empty batches, invalid clients and a sync storm | The 5.0× is one commit gap of 155 ms, not diagnosed; a run on an earlier commit had 1.4×. Liars also use the correct replicas' cores | [Rate limits for each lane](liars.md) |
| p50, peaks and overload on disk‡ | Not profiled in that run. In another, that machine's disk took 1.2 to 1.9 GB/s at the peak while 4 to 9 cores were idle | [Log writes](storage.md), [deadlines that allow for slow disks](pacing.md) |
| Peak on tmpfs | CPU: replicas use 27–28 cores and the generator 2.3. Execution is about 27% of a replica, signatures 20%, system calls 17% | [Fewer blocks](pacing.md), [huge pages and prefetching](ledger.md) |
| Peak at K=1, in one of three runs on disk | CPU: 25 cores and 2.3, with signature checks the largest part | [Verifier subset](signature-subset.md), [cheaper groups](signatures.md) |
| Restart of the leader before ten mute ones: rejoin in 5.6 s‡ | It lasted as long as that scenario's commit gap. A second run took 0.29 s | Nothing |

The shares of a replica's time come from profiles on a busy machine.

## Roofline

The rate at which each stage alone would use up the machine, from unit costs, with 31 replicas.

| Stage | Unit cost | Per instruction, all replicas | Limit |
|---|---|---|---|
| Signatures, K=1 | 10 µs in groups; 21 replicas check | 210 µs | 150,000/s |
| Signatures, K=100 | 23 µs singly | 4.8 µs | 6.6 million/s |
| Hashing | SHA-256 at 1.5 GB/s | 2.1 µs | 15 million/s |
| Copies and encryption | 600 MB/s, both ends | 5 µs | 6.4 million/s |
| Execution | 200 ns | 6.2 µs | 5.2 million/s |
| Messages, wake-ups and certificates | 53 ms per block, at 110 blocks/s | 5.8 cores | |
| All of these at K=100 | | 18 µs on 26 cores | 1.4 million/s |
| Disk bytes | 117 bytes measured; 1.7–1.9 GB/s | 3.6 KB | 520,000/s; 110,000/s throttled |
| Syncs | 1.6–3 ms; two in series | | 3–6 ms of latency |

## Commands

`scripts/bench-commands bin/viewsync SIZE` times four replicas, here on tmpfs and once each. Small is 1,000 accounts, a file of 100 rows and
2,100 payments of history; usual is 3 million, 100,000 and 2.7 million; large is ten times usual.

| Seconds | Small | Usual | Large | Memory if large, MB |
|---|---|---|---|---|
| `init` with generated accounts | 0.02 | 0.02 | 0.02 | 30 |
| `init` from a CSV file | 0.02 | 1.6 | 14 | 3,700 |
| First start / restart of all replicas | 0.18 / 0.14 | 0.39 / 0.36 | 2.6 / 1.8 | |
| First start / restart of a gateway | 0.03 / 0.04 | 0.04 / 0.23 | 0.04 / 0.32 | |
| `submit` | 0.02 | 0.95 | 11 | 71 |
| Go client's CPU with `bench`, for 1,000 / 2.4 / 24 million payments | 0.06 | 7.0 | 71 | 66 |
| Gateway's CPU for 1,000 / 240,000 / 2.4 million payments | 0.07 | 4.2 | 49 | 77 |
| `export accounts` | 0.04 | 1.3 | 12 | 56 |
| `export payments` | 0.08 | 1.8 | 17 | 102 |
| `verify` | 0.04 | 1.2 | 11 | 2,100 |

In the large run, p50 / p99 were 5.2 / 9.1 ms through the Go client at 400,000/s and 5.4 / 8.8 ms through one gateway at 40,000/s.
[The performance page](../docs/performance.md) has more of the gateway's figures, and the [journal](commands.md) the remaining bottlenecks.

## Run the suite

```sh
go build -o bin/ ./cmd/...
bin/viewsync-chaos suite --binary bin/viewsync    # 20 minutes
bin/viewsync-chaos suite --binary bin/viewsync --parts latency,overload,failover --data-dir /dev/shm --idle-time 0
bin/viewsync-chaos plot journal/plots/suite.json --output-dir journal/plots    # draws the plots of this page again
```

It prints the table and writes `suite.md`, `suite.json`, three SVG plots and each scenario's report to `results/`.
It fails on a wrong answer or a violated promise, not on a missed target. Every measurement uses a new cluster, and is
stopped before the disk is full. On disk the overload writes about 40 GB; on tmpfs it needs about 65 GB.

| Part | Measures |
|---|---|
| `standard` | Latency and memory over 15 s of the standard load |
| `single`, `gateways` | The same with a signature per instruction; with single HTTP payments, which needs `--binary` |
| `slow-disks` | Twice the sustained peak while the leader's disk slows, then every disk |
| `peak`, `sustained`, `signatures` | Closed-loop throughput over 4 s; over 15 s; over 8 s with one instruction a request |
| `latency` | Latency at 10 instructions/s and at 5 to 90% of the sustained peak, with a plot |
| `overload` | 15 s at twice the sustained peak |
| `failover` | A leader kill at 80% of the sustained peak, with a plot |
| `rejoin` | f followers after cuts and restarts of each of `--outages`, with a plot |
| `faults` | The [scenario files](../docs/internals/testing.md) in `--scenarios` |

`--replicas`, `--accounts`, `--rate`, `--peak` and `--time-scale` scale all parts but `faults`. `--idle-time`, 8 s by default, lets a
throttled disk recover from the 4 GB of genesis snapshots before a load starts.

The sets of three for rejoin, the split and p99 under faults come from `viewsync-chaos run scenarios/rejoin-kinds.toml --idle-time 8s`.
Other scenario runs, and the baseline's with its own runner, had no idle time, which can raise the fault-free p99. Each new machine
first wrote 100 GB to tmpfs, so that no run paid for the first use of its memory. The peer ran as a library with goleveldb, four
neighbors per validator, no commit timeout and no RPC.
