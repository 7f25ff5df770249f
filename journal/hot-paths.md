# Hot paths after protocol version 2

**Problem.** The restructured core, block time, relays and the version 2 ledger had not been measured against 446c0b1.
"Old" is that commit with its own, simpler load; "new" has the realistic one. Semicolons separate runs. No answer was wrong.

## One machine

31 replicas on 32 cores, loads of 4 to 6 s, old and new alternately. The host withheld up to 8% of the CPU time, most in
the first pair. New is a25a8dc; "before" is an earlier series without the last four changes of the table below.

| | Old | New | Old in the earlier series | Before |
|---|---|---|---|---|
| Standard load, p50 / p99 ms | 32 / 50; 24 / 37; 21 / 34 | 33 / 51; 24 / 36; 21 / 32 | 22 / 60; 37 / 96; 20 / 48 | lost; 41 / 78; 17 / 31 |
| 40,000/s at K=1 | 176 / 725; 187 / 559; 130 / 370 | 514 / 1,368; 250 / 664; 157 / 396 | | |
| 40,000 HTTP payments/s | | 357 / 1,584; 644 / 2,460; 306 / 2,048 | | Out of file descriptors |
| Peak on disk, thousand/s | 404; 450; 472 | 473; 447; 493 | 487; 478; 465 | lost; 469; 508 |
| Peak on tmpfs | 567; 642; 698 | 509; 549; 603 | 660; 659; 621 | lost; 536; 630 |
| Peak at K=1 | 42.7; 43.4; 47.2 | 39.0; 40.1; 47.0 | | |

**The peak on tmpfs remains 10 to 14% lower, and K=1 is worse too.** In profiles on a busy machine, execution grew from 28 to
39% of a follower, and decoding within it from 3 to 12%. The generator takes 3 cores instead of 2.3.

## Twice the peak

31 replicas on 32 cores and one disk, old and new (fbb9699) alternately, with `viewsync-chaos suite --binary bin/viewsync
--parts sustained,overload --time-scale 0.67`. The peak and the overload each last 10 s, on separate new clusters.

| | Old | New |
|---|---|---|
| Peak, thousand/s | 348; 301; 374 | 337; 447; 293 |
| Saved while twice that is offered, % of the peak; target 90 | 99; 137; 121 | 137; 132; 127 |
| The same including the drain after the offer | 68; 78; 104 | 72; 71; 88 |
| Refused, % of the offer | 18; 2.2; 17 | 1.1; 8.9; 1.2 |
| p99, s | 17.7; 16.7; 6.3 | 17.9; 16.0; 14.0 |
| View changes | 0; 0; 0 | 0; 0; 0 |
| Largest memory, MB; the mean did not grow in the last third | 323; 332; 332 | 334; 338; 329 |

The target is met during the offer, which is what the suite measures. Shares above 100% show that the closed loop understated
the capacity. Each overload wrote 19 to 25 GB, so the disk may have been throttled; it was not measured.

CometBFT v0.40.1 ran between each old and new run, with 31 validators, four neighbors each and 40,000 instructions/s for 15 s.
Its p50 / p99 was 203 / 369; 127 / 192; 144 / 230 ms, and it saved every request.

**With disks that slow in mid-run, the target is missed.** `--parts slow-disks --peak 337000` ran on the new build only, in phases of 3 s.
The peak is the median above, from another machine of the same type.

| | Runs |
|---|---|
| Saved without a fault, % of the peak | 65; 87; 108 |
| With 400 ms added to each sync of the leader | 71; 101; 116 |
| With 20 ms added to each sync of every replica | 72; 96; 121 |
| View changes, each while the leader's disk was slow | 1; 1; 1 |
| Refused or unanswered, thousand | 7.6; 102; 103 |
| Largest memory, MB | 361; 377; 378 |

No promise was violated, and neither fault lowered the rate below that of the first phase, which includes the start of the load.
The first run was already in view 2 at the first fault. The low rates without a fault were not diagnosed.

## Separate machines

31 machines of 4 cores, 20 ms round trips, 1 Gbit/s, loads of 8 s. Each member's generator runs beside its replica, and the three
busiest have 4 further cores for it. Tunnels and generators take 1.3 to 1.7 cores of a median machine.

| | Old | New |
|---|---|---|
| 40,000/s at K=100, p50 / p99 ms | 81 / 101; 79 / 95 | 88 / 111; 82 / 98; 81 / 98 |
| Busiest uplink, Mbit/s | 296; 295 | 51; 49; 48 |
| 40,000/s at K=1 | 109 / 1,740; 106 / 1,683, 14% refused | 133 / 257; 121 / 181; 124 / 204 |
| 40,000 HTTP payments/s | 117 / 265; 115 / 314; 106 / 308 | 122 / 579; 118 / 379; 107 / 220 |
| Busiest uplink | 300; 300; 302 | 155; 80; 76 |
| Peak, thousand/s | 489; 421; 332 | 630; 674; 680 |
| The same without the cap | 584 | 728; 667; 765 with doubled windows and a faster disk |
| Largest memory at the capped peak, MB | 470; 415; 411 | 544; 561; 548 |
| Peak at K=1 | 106; 111; 108 | 108; 112; 109 |
| Saved of 1.5 million/s | A generator gave no result | 722; 779, with 7,500 unanswered after a 3 s drain; no view change |
| 301 replicas on 100 machines, 60 sessions | The busiest session waits over 12 s and is refused | 346 / 485; 334 / 467 |

The lead moved one to three times without a fault in several new clusters, and once in the old ones at most peaks. That was not diagnosed.

## Changes

| Change | Its own gain |
|---|---|
| A session's window grows with its lowest latency | K=1: 27,000/s with p99 2.3 s became 39,400/s with 252 ms, measured with a fixed window of 4 MB |
| A gateway sends six partial requests per latency | One run before: 137 / 339 ms and 141 bytes per payment. Then 122 / 579 ms and 130 bytes, together with the next change |
| One signature group for a small forwarded batch | Not measured alone; the separate check was 1 to 2% of a follower |
| Smaller batches above 32 voters | 301 replicas: 496 / 1,078 and 508 / 1,150 ms became the figures above |
| [Relayed certificates](certificate-routing.md) | p99 378 to 197 ms at 301 simulated replicas |
| A whole direct share near the peak | Not measured alone. Without any relays the peak was 746,000/s against 667,000, one run each |
| One pass over references with two-byte characters | 2 to 5% of execution |
| No unpacking of payment IDs; groups of 32 | −2 to 8%; both together 2 to 8% of execution |
| The generator's HTTP calls use a bounded set of serial connections | The run completes. A call had cost the generator about 175 µs and the gateway 100 |

Execution was compared with `BenchmarkStandardLoad`, the versions sharing one core, on three cores.

## Wrong guesses

| Tried | Result |
|---|---|
| Prefetching in a pipeline with stages of 8 or 16 instructions | 4 to 11% slower |
| Zeros 512 KiB ahead of the log, on separate machines | 82 / 104 ms, within the range without, and eight times the written bytes |
| Batches every 20 ms | K=1 127 / 204 ms, HTTP 131 / 358 |
| Batches and blocks every 15 ms, unpaced | K=100 88 / 114 ms, K=1 127 / 259, HTTP 118 / 242 |
| Votes to the leader only | K=100 108 / 130 ms, K=1 169 / 243 |
| The busiest generator on its replica's 4 cores | HTTP p99 5 s, old and new: that machine was 90% busy |

## What remains

- **Latency through gateways and at K=1.** A replica receives about 2,800 batches and 3,500 to 5,400 votes a second, and machines
  are 70% busy. Five hops are 50 ms, the wait for a block 5, and each of two syncs 3 to 4 plus its queue.
- **Peaks.** Machines are 78 to 93% busy. At K=1 the next step is one signature check for a run of a session's requests, which needs a new
  request format. At K=100 it is packed account IDs in the table, which needs a new snapshot format. The [second round](#second-round) built the former.
- **Thin links without distance.** `scenarios/links-all-120-mbit.toml` fails: one run had p50 / p99 of 151 / 283 ms and three view
  changes. Votes go to the leader there, and uncapped it sends 126 to 165 Mbit/s. Relaying certificates at this size was not tried.

## Second round

It added [signed runs](signatures.md#one-signature-for-a-run-of-requests) and [a faster transfer path](ledger-version-2.md#second-round).
New is e5c8e2b; 31 replicas on an otherwise idle 32-core virtual machine, alternately. The host withheld 8 to 16% of the CPU time in the first three of
the six passes, and under 1% later. Old pays with 100-byte transfers between similar accounts. New has the realistic load, whose transfers take 78 bytes and would take 123 in old.

| | Old | New |
|---|---|---|
| Standard load, p50 / p99 ms | 16.6 / 23.7; 16.2 / 23.1; 15.8 / 22.7 | 22.9 / 43.2; 18.9 / 33.2; 17.1 / 26.6 |
| The same in an earlier series, new being 460280c | 18.2 / 32.4; 19.2 / 29.5; 16.8 / 24.8 | 17.8 / 26.4; 16.4 / 22.8; 17.0 / 24.9 |
| The same alone, over 15 s | 27.7 / 49.3; 16.5 / 23.6; 15.9 / 22.1; 15.5 / 21.7; 15.9 / 21.8; 15.8 / 22.4 | 25.2 / 41.1; 18.2 / 30.6; 16.9 / 25.3; 16.1 / 23.4; 16.7 / 24.9; 16.4 / 23.7 |
| 40,000/s at K=1 over 15 s | Not run | 60 / 117; 49 / 102; 49 / 99; 49 / 106; 49 / 96; 49 / 103 |
| The same over 5 s | 1,083 / 2,630; 210 / 557; 104 / 277 | 46 / 134; 53 / 150; 53 / 149 |
| 40,000 HTTP payments/s | 6,713 / 12,042; 6,058 / 11,330; 5,394 / 10,035, with 14 to 18% refused | 333 / 1,699; 144 / 856; 122 / 821 |
| Peak on disk, thousand/s | 396; 487; 391 | 437; 489; 483 |
| The same in the earlier series | 488; 547; 522 | 452; 534; 528 |
| Peak on tmpfs | 594; 669; 760 | 514; 679; 629 |
| The same in the earlier series | 478; 665; 712; 730; 758; 754 | 579; 586; 665; 662; 669; 654 |
| Peak at K=1 | 38; 42; 53 | 86; 122; 110 |
| Ten rejoin after a restart, s | 1.57; 1.26; 1.36 | 0.58; 0.56; 0.47 |
| After a cut | 0.37; 0.30; 0.34 | 0.32; 0.27; 0.28 |
| After a pause | 0.35; 0.38; 0.57 | 0.40; 0.29; 0.30 |

**The standard load is about 1 ms slower at p50 and 3 ms at p99.** Its replicas use 19.3 cores instead of 18.0. Signed clock readings are a likely cause, which was not isolated.

**The peak on tmpfs remains 6 to 9% lower.** With signed runs, a follower spent 41% on execution, 15% in system calls, 15% on signatures and 7% on SHA-256.
Generating payments takes 0.85 of the generator's 2.4 cores, under 3% of the machine, so it was left. Windows three times as large gained at most 6%.
The shorter batches and runs for thin links (dee095b) cost about 4%: medians of 646,000 and 616,000/s over six runs.

### Stages of a payment

Timestamps from a temporary build, on disk; medians in ms, up to the 21st replica where many take a step. The machine was busy, which doubled the total
at the standard load, so only the proportions count.

| Stage | 2,000/s | 40,000/s |
|---|---|---|
| Until the origin seals the batch | 0.4 | 0.6 |
| Until the leader proposes it | 1.1 | 6.3 |
| The proposal is delivered and checked | 1.4 | 2.2 |
| Two syncs | 4.1 | 8.8 |
| Twice: the leader reads and verifies 21 votes | 2.1 | 4.0 |
| Twice: a certificate is delivered and verified | 5.2 | 5.7 |
| Execution and replies | 0 | 1.2 |

The only deliberate wait is the block interval. Certificates are 40% of a follower's CPU time, so more blocks slow every other stage, and
`pacing_percent = 100` changed p50 by under 1 ms. Nothing was removed. 12 ms would need cheaper certificates, or a disk for each replica.

### Bytes of a payment

Log records of one replica at 40,000/s and 150 blocks a second, one run: batches 83.7 (the transfer 77.8), vote records 7.2, commit certificates 5.2,
results 4.7, headers and commit marks 1.5; 102 in all. Written bytes are higher, presumably because each sync rewrites a partly filled page. The transfer is
37% smaller than in version 1, and its free-text reference is 29 of its bytes. No further reduction was built.
