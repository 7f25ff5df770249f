# Figures of v0.2.0 to v0.4.0, and of early builds of v0.5.0

This was the performance page until it was limited to [the current version](../docs/performance.md). "This version" is an early build of v0.5.0.

At 40,000 payments a second, a stale replica rejoins in about a second, and in under 5 s on a 60 Mbit/s link. Across 20 ms round trips,
a payment takes about 0.1 s and the peak is about 600,000 a second. Most latency and throughput targets are missed,
and ten faulty replicas can double the p99 and remove half of the peak. Operators can go straight to [Sizing](#sizing).

## Method

The **standard load** is 31 replicas with default settings, 3 million accounts and 40,000 payments a second from
[`viewsync bench`](../docs/internals/bench.md), with one member sending 29%. TLS, signature checks and fsync are on. **K** is the number of payments
in a signed request, 100 unless stated.

| Term | Meaning |
|---|---|
| Rejoin | From the end of an outage until the replica is in the current view, votes, and has executed what was committed 250 ms earlier. Of several replicas, the slowest counts |
| p50, p99 | The latency that 50% or 99% of payments stay within, from when each was due until f+1 replicas have confirmed it |
| Commit gap | The longest time with requests pending, a quorum connected and nothing saved |
| Peak | Payments saved per second when clients send as fast as they are answered |
| Cut; liar | An outage that drops all of a replica's packets; a Byzantine replica with real keys |

| Setup | Hardware: AMD EPYC virtual machines, Linux, ext4, Go 1.26.8 |
|---|---|
| One machine | All replicas and the load share 32 cores and one disk. **Busy** means that other work ran there too |
| Separate | 4 cores and 1 Gbit/s for each replica, and 20 ms round trips |
| Five sites | 4 cores each and uncapped links, in groups of 10, 9, 6, 4 and 2. Round trips are 12 to 32 ms, but 80 to 100 ms to the last two replicas |

Between machines, the network is emulated in user space with 60,000-byte packets. That and the load take 1.3 to 1.7 of each machine's cores,
and processor speeds differ by up to a factor of 2. Latency and peak runs last only 4 to 15 s, on new clusters; [the soak test](../docs/internals/soak.md)
covers long operation.

A result is the **median (range)** of at least three runs, unless it says otherwise. `bench` checked every answer, and none was wrong.
The runs used development builds, which the journal names. In the K=1 and HTTP runs on separate machines, each request
had its own signature; in this version, requests that a session sends together share one.

## This version

One machine with tmpfs, in three runs that alternate with v0.4.0. The load is dated payments through gateways, over plain HTTP on loopback, from the
[suite](#one-machine)'s parts `gateways`, `gateway-peak` and `gateway-cost` with `--time-scale 0.6`. Other tenants slowed the host during the first three of the six runs.

| Measure | This version | v0.4.0 |
|---|---|---|
| K=100: p50, ms | 14.4 (13.7–17.6) | 20.9 (13.8–22.6) |
| K=100: p99, ms | 22.1 (20.4–29.6) | 40.5 (19.9–41.7) |
| Single payments, which overload the machine: p50, ms | 136 (118–203) | 229 (101–262) |
| The same: p99, ms | 2,030 (1,930–2,860) | 2,740 (1,460–2,850) |
| The same: share that the generator could not send | 1.2% (0.7–5.2) | 5.3% (0–6.4) |
| Peak with equal senders, thousand/s | 319 (288–341) | 293 (244–314) |
| Peak with one firm at 29%, thousand/s | 275 (216–288) | 250 (229–266) |
| Gateway CPU time of a payment in a batch, µs | 21.9 (19.8–23.9) | 25.1 (22.4–26.0) |
| The same for a repeated payment | 79 (77–83) | 166 (165–178) |
| The same for a single payment | 217 (208–225) | 231 (223–254) |

The next table has the seconds until one distant voter of seven has rejoined under the standard load, on a host that defaults to CUBIC. Each range covers a cut, a restart and an empty disk,
with and without 10% jitter, in one run of the part `links` on 5 cores. "None" means no rejoin within 40 s of the cut, which is [known issue](../README.md#known-issues) R601.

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

## Release v0.3.0

Separate machines, through gateways, alternating with release v0.2.0. These are ranges over [successive builds](timing-measurements.md).

| Case | v0.3.0 | v0.2.0 |
|---|---|---|
| p50 / p99, ms | 83–103 / 120–165 | 78–87 / 101–129 |
| Peak, thousand/s | 562–635 | 659–734 |
| Ten rejoin after a cut of 20 s, two runs / of 120 s, one run; s | 0.56–0.71 / 2.2 | 0.54–0.76 / 0.9 |
| Rejoin over 60 Mbit/s after a cut, s | 1.9–2.6, the last three runs | 0.9–2.1 |
| Restart at the peak, s | 1.4 to over 11.7 | 2.8–9.0 |
| Commit gap with a silent leader, s | 0.29–0.33 | 0.31–0.35 |
| A voter that every quorum needs loses 10% of its packets: p99, ms | 500–622 | 180–290 |
| Its link is congested: view changes | 0 | 7–8 |
| Share of the peak that ten flooding Byzantine replicas remove | 45–51% | 89–95% |

At the peak, the slower machines execute no faster than the cluster commits, so this version [leaves room](../docs/internals/timing.md#headroom-for-a-rejoin) for a replica that rejoins on one.

**The remaining figures on this page are from v0.2.0,** apart from those of checkpoints.

## Rejoin

| Case | Setup | Seconds | Target | Status |
|---|---|---|---|---|
| Ten at once after a cut of 6 s | One machine | 0.31 (0.27–0.34) | 0.5 | Met |
| Ten at once after a pause of 6 s | One machine | 0.43 (0.38–0.45) | 0.5 | Met |
| Ten at once after a restart | One machine | 0.64 (0.53–0.96) | 1 | Met |
| Ten at once after a cut of 15 s | Separate | 0.57 (0.50–0.58) | 0.8 | Met |
| Cuts of 1 to 10 minutes, 7 replicas | One machine, 8 cores | 0.43 (0.29–0.59) | 0.5 | **Missed** once |
| Ten at once after a cut of 2 minutes | One machine, busy | 0.71, one run | 0.5 | **Missed** |
| The same | Separate | Not measured | 0.8 | |
| 120 Mbit/s link: cut of 62 s | Separate | 0.73 (0.68–0.73) | 3 | Met |
| 120 Mbit/s link: restart | Separate | 0.80 (0.63–0.86) | 3 | Met |
| 120 Mbit/s link: empty disk, fetching every balance | Separate | 2.3 (2.1–2.4) | 3 | Met |
| 60 Mbit/s link: cut of 62 s | Separate | 1.4 (1.2–1.5) | 10 | Met |
| 60 Mbit/s link: restart | Separate | 1.15 (1.13–1.24) | 10 | Met |
| 60 Mbit/s link: empty disk, fetching every balance | Separate | 4.2 (4.1–4.6) | 10 | Met |
| 10 Mbit/s link at 5,000/s, uniform: restart, 7 replicas | One machine, busy | 2.2 (1.8–2.3), or 1.31 (1.29–1.36) × missing bytes ÷ spare rate | 1.5 × | Met |
| 30 million accounts: restart, 7 replicas | One machine | 0.60 (0.50–0.64) | 1 | Met |
| 30 million accounts: restart, 7 replicas | One machine, 8 cores | 5.7 (3.9–6.9) | 1 on 32 cores | |
| 30 million accounts: restart on 8 cores | Five sites | 1.9 (1.5–2.3) | 3 | Met |
| At 400,000/s: cut | Separate | 0.86 (0.82–0.90) | 2 | Met |
| At 400,000/s: restart | Separate | 2.4 (1.3–2.6) | 2 | **Missed** |
| At the peak: cut | Separate | 1.0 (0.9–1.2) | 2 | Met |
| At the peak: restart | Separate | 4.4 (2.4–5.3) | 2 | **Missed** |
| Ten liars serve slowly, then stall and announce false views: cut | Separate | 1.75 (1.7–2.0) | 3 | Met |
| The same liars: restart | Separate | 1.9 (1.8–2.1) | 3 | Met |
| Two liars of 7, random faults and a 20 Mbit/s link: the worst of 31 rejoins | [Promise check](promise-check.md) | 5.0, one run | 3 | **Missed** |
| Empty disk and a key rotation beside nine liars | [Simulator](../docs/internals/simulator.md) | 6.0, the worst schedule found | 3 | **Missed** |
| 301 replicas, three to a machine: 130 at once | Separate | 4.7 (4.7–6.9) | 5 | **Missed** once |
| 100 replicas: 20 at once | One machine | 4.0, one run; 7.9 (7.4–9.0) if it is busy | 5 | Met only alone |
| After a cut across 35 epochs | One machine, busy, tmpfs | 0.43, one run | 0.5 | Met |

Uniform traffic changes more balances than the standard load. With it, the cut and the restart take 1.5 (1.3–1.8) and 1.4 (1.2–1.7) s
at 120 Mbit/s, and 3.7 (3.7–4.3) and 2.8 (2.8–3.0) s at 60 Mbit/s.

The one-machine times need spare cores. With up to four clusters on that machine at once, single runs took up to 8.6 s.

## Waiting

| Case | Setup | Result | Target | Status |
|---|---|---|---|---|
| p50, ms | One machine | 17 (16–25) | 12 | **Missed** |
| p99, ms | One machine | 25 (23–41) | 20 | **Missed** |
| p99 at K=1, ms | One machine | 103 (96–117) | 100 | **Missed** in four runs of six |
| p99 of single HTTP payments through 31 gateways, ms | One machine | 1,199 (518–1,622) | 100 | **Missed** |
| p50 / p99, ms | Separate | 82 (81–88) / 98 (98–111) | None | |
| p50 / p99 at K=1, ms | Separate | 124 (121–133) / 204 (181–257) | 60 / 80 | **Missed** |
| p50 / p99 of single HTTP payments, ms | Separate | 118 (107–122) / 379 (220–579) | 60 / 80 | **Missed** |
| p99 with a slow disk at the leader or the busiest member, against no fault | Five sites | 1.04 (1.00–1.06) ×, four faults in two runs | 1.5 × | Met |
| p99 with a bad link there | Five sites | 1.03 (0.99–1.10) ×, four faults in two runs | 1.5 × | Met |
| p99 with ten distant replicas paused | Five sites | 1.17–1.29 ×, two runs | 1.3 × | Met |
| p99 while they rejoin | Five sites | 1.17–1.49 ×, two runs | 1.3 × | **Missed** once |
| p99 while they lie | Five sites | 1.2–1.9 ×, or 237–273 ms; two runs | 1.3 × | **Missed** once |
| p99 with ten central replicas paused | Five sites | 1.7–1.9 ×, two runs | 1.3 × | **Missed** |
| p99 while they lie | Five sites | 1.8–2.1 ×, or 258–348 ms; two runs | 1.3 × | **Missed** |
| p50 14 s after starting with a distant leader, against the best seen | Five sites | 1.05–1.17 ×, two runs | 1.15 × within 10 s | **Missed** once |
| Commit gap with a silent leader, s | Five sites | 0.33 (0.33–0.34) | 0.3 | **Missed** |
| Commit gap with ten leaders in a row that propose nothing, s | Five sites | 2.98 (2.97–3.00) | 3 | Met with no margin |
| Commit gap at epoch changes, s | One machine, busy, tmpfs | 0.08 (0.03–0.13) over eleven runs of different changes; up to 0.41 beside other clusters | 0.25 | Met alone |

A slow disk takes 450 ms for each sync, and a bad link has 50 Mbit/s and 3% loss; both are measured from 1 s after the onset. Five-site runs without liars pay through gateways
at K=20, where a distant member sets a p99 of about 200 ms even without a fault, which hides small effects. The second run of each such pair had one timing change that was not kept.
The liars send false votes and views; the distant ones also withhold batches. Before they began, p99 was 122 to 196 ms, against about 100 in earlier
builds. That is not explained, and it flatters the ratios.

## Capacity

The **payment stream** is the payments alone, about 26 Mbit/s at the standard load.

| Case | Setup | Result | Target | Status |
|---|---|---|---|---|
| Busiest link, in payment streams | Separate | 1.9 (1.8–2.0) | 2 | Met |
| Busiest link with single HTTP payments | Separate | 3.1 (2.9–6.0) | 2 | **Missed** |
| Busiest link without network delay | One machine | About 6 | 2 | **Missed** |
| Bytes a payment on the wire / on disk, with all overhead | Separate | 117 / 115, which is 18 / 15% below the first release | A third below | **Missed** |
| Peak, thousand/s | One machine | 483 (437–489) over 4 s; 337 (293–447) over 10 s | 600 | **Missed** |
| Peak at K=1, thousand/s | One machine | 110 (86–122) | 80 | Met, with shared signatures |
| Peak on tmpfs, thousand/s | One machine | 629 (514–679) | 1,000 | **Missed** |
| Peak, thousand/s | Separate | 674 (630–680) | 1,000 | **Missed** |
| Peak at K=1, thousand/s | Separate | 109 (108–112) | 180 | **Missed** |
| Saved when 1.5 million/s are offered, thousand/s | Separate | 722–779, two runs, with no view change | 90% of the peak | Met |
| Saved while twice the peak is offered for 10 s | One machine | 132% (127–137), with no view change; 72% (71–88) including the drain | 90% of the peak | Met |
| The same while the leader's disk slows | One machine | 101% (71–116), with one view change | 90% and no view change | **Missed** |
| Share of the peak that ten distant liars remove | Five sites | 28–37%, or 75–76% if they also flood; two runs | 15% | **Missed** |
| p99 with every link at 120 Mbit/s, ms | One machine | 127–162, two runs, with no view change | 100 | **Missed** |
| p99 of 301 replicas on 100 machines, ms | Separate | 525–552, two runs | 300 | **Missed** |
| Memory of the largest replica, MB | One machine | 291–369 over all loads; 347 (340–351) while ten rejoin | 500 | Met |
| Memory at the peak, MB | Separate | 548 (544–561) | 500 | **Missed** |

## Years of operation

| Case | Target | Status | Figures |
|---|---|---|---|
| One gateway holds a billion IDs in 1 GB | 50,000/s | Met with no margin, in one run | [Outbox](../docs/internals/outbox.md#benchmarks) |
| An hour at twice the standard load, with faults | Flat | Missed by this version in one run on a shared machine | [Soak test](../docs/internals/soak.md#result) |
| Paying again after a lost outbox, with a standby | 2 s | Met | [Gateways](../docs/performance.md) |
| Without a standby, with a week of the busiest member: from a copy / a checkpoint | 10 / 120 s | Met by extrapolation from an eighth of that; the backlog ends after about 200 s | [Checkpoints](../docs/performance.md) |

Disk, memory and recovery times after a day, a month and a year are extrapolated for [a replica](../docs/performance.md#sizing)
and for [a gateway](../docs/internals/outbox.md#size).

## Bottlenecks

| Miss | Bottleneck |
|---|---|
| Restart under heavy load | Execution is one thread. On a slow machine it ran at 930,000/s while the cluster committed 770,000/s |
| Rejoin under random lies | For 4 s of the two slow rejoins, more than f replicas were faulty. The other 29 took under 1 s |
| Rejoin of 130 of 301 | About 2 s go into 93,000 TLS handshakes. The median replica takes 3.1 to 3.7 s |
| Empty disk behind lying leaders | The replica votes only after a block has recorded its recovery, which each liar delays by half a timeout |
| p50 and p99 on one machine | Two syncs in series on a shared disk, and certificate checks, which are 40% of a follower's CPU time. The first release took 16 and 22 ms, with simpler payments |
| K=1 and HTTP on one machine | CPU. An HTTP call costs the gateway about 100 µs, half of it in `net/http` and the scheduler |
| Latency on separate machines | Five hops take 50 ms, the wait for a block 5, and two syncs 3 to 4 each. The rest is queueing on machines that are 70% busy |
| Ten central replicas paused or lying | Every quorum then needs the most distant site |
| Ten distant replicas that lie or rejoin; the peak with liars | Not isolated |
| p50 at five sites | The lead moves to the site that is central to the voters, not to the busiest members, and relays add a hop. Not measured apart |
| Silent leader | A wait of 0.2 s, then a view change and a commit |
| The leader's link, and every link at 120 Mbit/s | Without network delay, votes go to the leader, which sends every certificate: 126 to 165 Mbit/s. In the simulator, [certificate relays](certificate-routing.md) with 10 ms blocks bring that to 1.8 streams; no fault scenario has run with them |
| The busiest link with HTTP; bytes a payment | A payment is encoded in 78 bytes. The log adds 6 for requests and batches, 12 for votes and certificates, and 5 for results. [Compression](compression.md) is not used |
| Peak on one machine | Execution is 41% of a follower's CPU time: a transfer takes 465 ns, against 241 under the first release's rules. On tmpfs the peak is 6 to 9% **below the first release** |
| Peak on separate machines | CPU: the machines are 78 to 93% busy |
| p99 of 301 replicas; memory at the peak; the 10-minute cut; overload with a slow disk | Not isolated |
| Lost outbox without a standby, a copy or a checkpoint | The gateway must fetch and index its whole duplicate window |

The journal has every run and what was tried: [rejoin](rejoin-measurements.md), [state transfer](state-transfer.md),
[start](start-time.md), [latency and peak](hot-paths.md), [slow replicas and liars](gray-failures.md),
[leader placement](leader-placement.md), [commit gaps](short-timeouts.md), [epochs](governance.md#the-commit-gap),
[301 replicas](mass-rejoin.md), [near liars](near-liars.md), [thin links](congestion-collapse.md), [fault scenarios](fault-scenarios.md).

## The peer

CometBFT v0.40.1 with 31 validators on one machine, as a library that executes nothing, with goleveldb, four neighbors a validator,
no commit timeout and no RPC. All but its latency was [measured earlier](first-release-performance.md#results), on the same
type of machine. Its benchmark is not in this repository.

| Measure | CometBFT |
|---|---|
| p50 / p99 at 40,000/s, ms | 144 (127–203) / 230 (192–369) |
| Peak on disk / on tmpfs, thousand/s | 77 (75–96) / 200 (181–202) |
| Peak at K=1, thousand/s | 22 (21–23) |
| Restart of one validator after 30 s, s | 28 (7.8–29) |
| Commit gap when one is killed, s | 0.48 (0.47–0.49) |

## Sizing

Measured use of the median / busiest of 31 replicas on separate machines, with 3 million accounts. Writes are extrapolated from 8 s;
the second and third rows include a checkpoint, and so overstate them.

| Load | Cores | Sent, Mbit/s | Memory, MB | Written a day, TB |
|---|---|---|---|---|
| 40,000/s, K=100 | 0.8 / 1.0 | 37 / 51 | 290 | 0.4 |
| 40,000/s of single HTTP payments, gateway included | 1.1 / 2.3 | 40 / 155 | 400 | 0.8 |
| 40,000/s, K=1 | 1.3 / 1.7 | 80 / 127; up to 159 received | 300 | 1.0 |
| 400,000/s, K=100, one run | 1.1 / 1.3 | 284 / 305 | 320 | 3.6 |
| Peak, K=100 | 1.4 / 1.6 | 550 / 620 | 560 | 5.7 |

**The 10 s rejoin promise needs 60 Mbit/s** at the standard load: 37 for live traffic, and the rest for up to 8.5 MB of balances.
That is the slowest link measured at this load. For another, [the bound](../docs/internals/timing.md#bounds) at 20 ms round trips asks for the live traffic plus
1.8 Mbit/s for each MB that is [missing](../docs/internals/state-sync.md). By that arithmetic, 30 million balances need 150 Mbit/s to spare. An empty disk also
fetches every account that was opened after genesis. A link no faster than the live traffic never catches up, and a
[flood](../docs/concepts/fault-model.md#not-promised) can use up the spare capacity.

The figures above are for public references. From protocol version 5, gateways [encrypt](../docs/integrating/privacy.md) them:

| Dated payment with a UUID and two IBANs | Mean bytes of its instruction | Mbit/s at 40,000/s |
|---|---|---|
| Standard load, before version 5 | 80 | 26 |
| Standard load, with envelopes | 104 | 33 |
| With a deadline, names of 18, addresses of 45 and BICs of 11 bytes | 279 | 89 |

Add the difference to every link and to the history. By the arithmetic above, 60 Mbit/s then still suffice for the standard load, with nothing to spare; that was not run with 31 replicas.
With party details the link needs 120 Mbit/s. Envelopes took 5% more CPU time at 40,000/s, in three runs of four replicas and `viewsync bench --gateways` on four cores of an AMD EPYC.

For 40,000 payments a second, provide:

| Resource | For each replica |
|---|---|
| Link | At least 200 Mbit/s each way, which is above the busiest link measured at that load; a cap of 200 was not run. Any replica may lead, and 120 Mbit/s is too little for a leader whose peers are all in one data center |
| Cores | 4. Above three times this load, the cluster [slows down](../docs/internals/timing.md#headroom-for-a-rejoin) for a replica that is behind |
| Memory | 1 GB for 3 million accounts. 4 GB for 30 million, where a rejoin used 2.5 GB. At least 1 GB more for a busy [gateway](../docs/internals/outbox.md#size) |
| Disk | Local, with syncs of a few milliseconds. Space for the [history](../docs/performance.md#sizing) that you keep, and for the [outbox](../docs/internals/outbox.md#size) |

## Repeat the measurements

### One machine

```sh
go build -o bin/ ./cmd/...
suite="bin/viewsync-chaos suite --binary bin/viewsync --baseline-binary $(scripts/build-commit 36bc78e) --repeat 3"
$suite --parts gateways,gateway-peak,gateway-cost    # dated payments over HTTP
$suite --parts standard,single                       # p50, p99 and memory at K=100 and K=1
$suite --parts peak                                  # for tmpfs, add --data-dir /dev/shm
$suite --parts signatures --time-scale 0.5           # peak at K=1
bin/viewsync-chaos run scenarios/restart-and-cut-ten.toml
```

With `--baseline-binary`, each part runs on the earlier build and then on this one, and the table has the ratio of their medians.

| Part | Measures |
|---|---|
| `gateways` | The latency of the standard load, in batches and as single payments, for all firms and for the busiest one |
| `gateway-peak` | The peak with equal senders and with one firm at 29%, and how far the slowest replica trails |
| `gateway-overload` | The payments that are answered within 7 s while twice the peak is offered, as a share of the peak |
| `gateway-cost` | A gateway's CPU time for a new, a repeated and a single payment. One of four members pays, and the CPU time of a follower is subtracted from that of its replica. `--held-ids 100000000` first makes that many payments |

The other one-machine rows are the [scenarios](../docs/internals/testing.md) `restart-30-million`, `link-10-mbit`, `links-all-120-mbit`, `members-*` and `upgrade-*`.
The faults of the remaining rows run without network delay in `link-*`, `disk-slow-*`, `rejoin-*`, `liars-*`, `restart-at-peak` and `leader-failures`.

The suite writes `suite.md`, `suite.json`, SVG plots and each scenario's report to `results/`; `viewsync-chaos plot` draws the plots again.
It fails on a wrong answer or a violated promise, not on a missed target. Without `--parts` it also runs these:

| Part | Measures |
|---|---|
| `sustained` | The peak over 15 s instead of 4 |
| `latency` | Latency at 10 payments/s and at 5 to 90% of the sustained peak, with a plot |
| `overload` | 15 s at twice the sustained peak. It writes tens of GB, and stops before the disk is full |
| `slow-disks` | Twice the sustained peak while the leader's disk slows, then every disk |
| `failover` | A leader kill at 80% of the sustained peak, with a plot |
| `rejoin` | f followers after cuts and restarts of each of `--outages`, with a plot |
| `links` | One distant voter after a cut, a restart and an empty disk, for each combination of `--round-trips`, `--loss-percents` and `--jitter-percents`. Add `--congestion-control cubic`, the default of most hosts |
| `faults` | The scenario files in `--scenarios` |

`--replicas`, `--accounts`, `--rate`, `--peak` and `--time-scale` scale all parts but `faults`. Some virtual disks are throttled after a few GB,
which lowers a longer peak; `--idle-time`, 8 s by default, lets one recover from the genesis snapshots.
`scripts/bench-commands bin/viewsync SIZE` times `init`, `submit`, `export` and `verify`.

### Separate machines

Create the cluster on one machine and copy it to every host. Start `measure-member` on all hosts at once. It runs a new replica, sends the member's share of
the load through its gateway, and polls its status. Both scripts need Python 3.11.

```sh
viewsync init --dir cluster --replicas 31 --account-count 3000000 --realistic-accounts --hosts "$HOSTS"
scripts/measure-member --binaries bin --cluster cluster --id $I --data /var/tmp --output member-$I \
    --phase-ends 3 15 -- --rate 40000                                 # on host I
scripts/summarize-members member-*                                    # after collecting the outputs
```

Add `--request-size 1` for single payments. Peaks use `--rate 0 --skew 0 --clients 124 --window-size 400000`. `--event` kills, pauses or restarts the replica.
Cut and shape links with the network's own tools; `--probe` detects the heal from which a rejoin counts.

## Loss of a site

Method: `go test ./cmd/viewsync -run TestSecondSiteTakesOverUnderLoad -v -count 3`. Four replica processes and the closed-loop load (two senders, batches of 40, the same IDs through both sites) on ONE shared CPU of the AMD EPYC virtual machine, loopback, tmpfs.
Member 0's first site is killed with SIGKILL, and the page's commands follow at once, so the times exclude detection and the operator. The outbox holds at most about 20,000 payments; for large outboxes see the checkpoint table. Three runs, seconds from the kill:

| Second site | Pays again | Replica ready and voting |
|---|---|---|
| Standby gateway; keys rotated | 0.24-0.25 | 2.3-2.4 |
| Checkpoint only; keys rotated | 1.8-1.9 | 1.9 |
| Checkpoint only; no rotation | 0.29-0.42 | 0.36-0.46 |

Every response matched the exported history, and no ID executed twice. A silent (not killed) site costs the standby about 1 s: see the takeover rows below.

## Gateway capacity

One gateway with TLS and its replica had 4 cores of a 32-core AMD EPYC virtual machine, and 30 other replicas and the load had the rest, with data on tmpfs. Each row is one run of 10 s.
The performance page has the latency on separate machines.

| Load | Payments a second | p50 / p99, ms |
|---|---|---|
| `--rate 11600 --request-size 1` | 11,600 | 17 / 31 |
| `--rate 25000 --request-size 1` | 25,000 | 20 / 40 |
| `--rate 40000 --request-size 1` | 39,900 | 25 / 50 |
| `--rate 120000 --request-size 20 --stream` | 119,700 | 46 / 135 |
| `--rate 0 --request-size 100` | 166,800 | 497 / 1,087 |

```sh
scripts/bench-gateway bin/viewsync capacity 31 "--rate 25000 --request-size 1"
scripts/bench-gateway bin/viewsync commands 4 1000000    # submit, statements, streams, exports, returns, receipts and verify
```

Keep connections alive, because only then are single payments handled in groups. Keep a pool below the gateway's connection limit, because each further connection serves one request.

A firm that sends 11,600 single payments a second from 15,000 retrying callers is back to twice its usual p99 11 s after its gateway was down for 15 s.
That is from one run with plain HTTP, in which the four replicas shared 4 cores:

```sh
taskset -c 4-11 go test ./cmd/viewsync -run '^$' -bench Outage/restart/pooled -benchtime 1x -outage-cores 0-3 -outage-rate 11600
```

## Clearing commands

Seconds per command, including about 0.03 s to start it. Measured with four replicas on tmpfs, on a shared and loaded 32-core AMD EPYC virtual machine, by
`scripts/bench-gateway bin/viewsync clearing 4 ROWS`. Ranges cover three runs.

| Command | After 1,000,000 payments |
|---|---|
| `liquidity`, `accounts`, `day current`, `day verify` | 0.03–0.04 |
| `day get` | 0.06–0.09 |
| `return` by position / by ID | 0.03–0.05 / 0.04–0.08 |
| `submit` of a pacs.004 file that returns a quarter of them, by ID / by position (one run) | 9.7 / 8.3 |

On the same machine, 200 concurrent batches of 250 returns by position settle in 5 s. The replica takes about 260 MB, and the member's other batches at most 66 ms. Without
the index about two such batches settle a second (`go test ./cmd/viewsync -run '^$' -bench PaymentsBesideReturns -benchtime 1x`).

With 31 members, a close delays execution by 0.07 ms. A year of days adds 0.6 MB to a snapshot and 0.2 ms to its pause; a million blocked or
closed accounts add 4 MB and 4 ms (`go test -run '^$' -bench BusinessDay ./internal/payments/ledger`).
With 31 replicas and 10,000 payments, every command above takes at most 0.14 s.

A gateway without a checkpoint builds the incoming index in about 4 s per million received payments. `submit` takes about 60 MB of memory. With 31 members, each epoch adds about 10 kB to a receipt.

## Ledger

Measured on four shared cores of an AMD EPYC virtual machine, with 3 million uniformly chosen accounts unless stated:

```sh
go test -run '^$' -bench 'Block|LongestPause|Start' ./internal/payments/ledger
```

| Operation | Time |
|---|---|
| Dated payment with an envelope during a snapshot, in a block of 400 | 480 ns |
| The same in a block of 10,000, with workers | 300 ns, and 590 ns of CPU time |
| The same with the index of packed IBANs | 350 ns |
| Restore of a stored snapshot: 3 million / 30 million accounts | 0.05 / 0.6 s |
| Longest block of 1,000 openings while the index grows: 30 million / 100 million accounts | 10 / 16 ms |
| Pause for a snapshot: 30 million / 100 million accounts | 0.3 / 1.4 ms |
| `accounts load` of a million IBANs, with four replicas on those cores | 4.7 s |

## Cost per weight

| Most expensive load of its class | Multiple of transfers |
|---|---|
| Instruction of any member: recording the outcome of a reservation | 6.9 |
| Instruction of the settlement agent: funding | 8.4 |
| Session: empty requests that each evict a reply | 4.6 |
| Proposal: suspensions, of which the rate limit admits 128 | 9.0 |
| Motion that a quorum decides: `bank-code` | 5.6 |
| Query, by its charge to the member's budget: listing proposals | 4.1 |

## Gateway recovery

Measured on a heavily loaded, shared 32-core AMD EPYC virtual machine. `scripts/bench-gateway bin/viewsync ARGUMENTS`
repeats each row.

| Arguments | Until the member can pay again | Result |
|---|---|---|
| `takeover 31 12000` | The paying gateway is killed / goes silent, at 12,000 payments/s (three runs) | 0.14–0.20 / 0.97–1.1 s |
| `takeover 4 12000` | It goes silent together with the member's replica (six runs) | 0.81–0.83 s |
| `rebuild 4 3000000` | No standby; an outbox of 3 million payments is intact / a copy / lost without a checkpoint (three runs) | 0.07–0.09 / 0.06–0.09 / 7.9–10.1 s, on tmpfs |

The last time grows with the number of payments held: on idle machines a minute rebuilds about 30 million, or a
window of 45 payments a second. With one or two payments in each block and replicas 20 ms away, it rebuilt 2,500 to 7,000 a second. A busier member needs a standby or checkpoints. During a rebuild, the download takes as much disk
space as the outbox's records, in `data/gateway/download`, and frees it as they are stored. A restart keeps it.

## Restore from a checkpoint

Seconds from the start of the process, which is offered 12,000 payments/s as soon as it is ready. The backlog has ended once the p99 of
every later second is below 1 s. A restore also reads the history after its checkpoint, about 2 s for each minute at that rate.

| IDs held | Filters | Copy: ready, without a backlog | Checkpoint: ready | Filters at 100 MB/s, computed | Backlog ended |
|---|---|---|---|---|---|
| 10 million | 17 MB | 0.10 | 0.7 | 0.2 | 0.7 |
| 100 million | 0.2 GB | 0.09 | 0.8 | 2 | 4.8 |
| 1 billion | 1.4 GB | 0.08 | 0.4 | 14 | 26 |
| 8 billion, a week of the busiest member, **extrapolated** | 10 GB | under 1 | about 1 | 105 | about 200 |

These are single runs on a shared 32-core AMD EPYC virtual machine, from a cold page cache that was emptied again after each GiB of I/O.
The store is SeaweedFS behind 1 Gbit/s and 20 ms. The index is real, but its keys have no records, which a new ID never reads. While the rest
of a billion IDs arrived, lookups made about 150 requests a second to the store, and the p99 was 160 to 390 ms. Their first publication took 212 s.

```sh
go test ./internal/storage/recordstore -run '^$' -bench Recovery -benchtime 1x -timeout 0 \
    -args -s3 http://127.0.0.1:8333 -keys 1000000000 -duration 80s
```

## Cost of the incoming index

Three alternating runs of 31 replicas and 300,000 accounts on that machine, with a load average of 51 to 83 that includes other jobs. The noise exceeds most differences.
In a CPU profile at the peak, indexing took 2.6% of the samples and serving its queries 1.8%.

| `gateway.defer_incoming_index` | `true` | `false`, the default |
|---|---|---|
| p99 of `bench --gateways --rate 40000 --duration 8s`, ms | 79, 105, 270 | 378, 109, 193 |
| CPU time of all replicas in it, s | 170, 148, 116 | 120, 145, 139 |
| `bench --rate 0 --duration 4s`, thousands a second | 368, 307, 168 | 230, 266, 196 |

## History: disk, memory and recovery

At 40,000 payments a second. **The last three columns are extrapolated** from single runs of four replicas with at most
25 million payments, on tmpfs and a 32-core AMD EPYC virtual machine that other work overloaded.

| | Measured | Day | Month | Year |
|---|---|---|---|---|
| Log without `keep_gib` | 100 bytes a payment | 350 GB | 10 TB | 126 TB |
| Log with `keep_gib` | At most 230 MiB of 256 | the limit | the limit | the limit |
| Archive | 48 bytes a payment | 170 GB | 5 TB | 61 TB |
| Peak memory with 3 million accounts, without / with `keep_gib` | 270 / 340 to 385 MB | same | same | same |
| Lost disk, archive intact: until `history_complete` | 6 s, at 300,000 a second | same | same | same |
| Verifying files that the catalog lacks, in the replica | 25 million in 20 s | 46 min | 23 h | 12 days |
| `verify` from block 1 | 25 million in 8.5 s | 20 min | 10 h | 5 days |

Writing and verifying a file takes 2.6 µs of CPU a payment, a tenth of a core at this rate.

A member with 5,000 of 25 million payments paid again 2 s after a start without its outbox, from logs or archives, and
after 3 s when only one other replica had the archive. That time depends on the member's own requests: a log reads only
the blocks that hold them, and an archive only their bytes. Payments of protocol version 1 that fewer than f+1 replicas
hold are the exception, and need a scan of every later block.
