# Where the time goes

## The questions that one machine cannot answer

On one machine, 31 replicas share 32 cores, so every figure there is the sum of their CPU time. The speed targets are for 4 cores a firm and round trips of 20 ms.

1. In which stage does a payment wait, without a fault and with ten replicas away?
2. What do the machines do during a rejoin, and why are the last ones last?
3. What limits 40,000 instant payments a second?

The smallest cluster that answers them has 31 machines, because the quorum, the number of messages and the busiest firm's share all depend on that number.

## Method

31 AMD EPYC virtual machines have 4 cores each for a replica with its gateway, round trips of 20 ms and links of 1 Gbit/s. The three busiest firms' generators have four further cores.
The load is 40,000 single HTTP payments a second on 3 million accounts, open loop, with one firm at 29%. In the main job, members 1 to 10, among them the leader, are killed and later restarted together.
They send half of the load, so the others send 20,000 a second meanwhile. The network is emulated in user space on the same cores.

`scripts/measure-member` and `scripts/summarize-members` give every figure. Shares of time are from `/proc/stat`. A payment's stages are the means of `viewsync_stage_duration_seconds` at its origin,
and "gateway and replies" is what remains of the firm's mean latency. The table has the median firm. Batching counts from a batch's first request, so it overstates the mean wait and understates that remainder.

The limit of a payment is five hops of 10 ms, two syncs of 3 ms and half a block interval. That of a rejoin is a process start, four round trips to connect and get the view's
certificate, a state of 3 million accounts from disk beside the fetch of a difference of 2.5 MB, and one block. An instant payment needs two commits.

## Before the speed work

The build is 97401ff3 with the stage metrics. Each cell lists single runs on one set of machines, whose median steal time was 0 to 3%.

| Payments, ms | Limit | Typical (p50) | Slowest 1% (p99) | The median machine's time | Why the last were last |
|---|---|---|---|---|---|
| No fault | 62 | 156, 92, 112 | 1,118, 171, 237 | 51–52% computing, 43–45% idle, 3–4% waiting for the disk. It sends 46–59 Mbit/s, 6% of its link | In the first run, batches waited for the leader in bursts every 2 s, on machines without steal time |
| Ten killed; the other firms | 62 | 131, 132 | 965, 258 | 43–45% computing, 50–52% idle, 4% disk | Waiting for others. In the second run, one needed machine had 21% steal time and syncs of 7 ms |
| Instant, 10,000 a second | 124 | 350 | 786 | 66% computing, 31% idle, 3% disk | Waiting for the payee and the outcome, which take 287 ms |
| Instant, 40,000 a second | 124 | 1,105 | 8,098 | 72% computing, 25% idle, 3% disk. It receives 137 Mbit/s | Queues in the gateways. 27% expired, without the busiest firm, whose load never finished |

| A payment's stage, ms | Limit | No fault | Ten killed | Instant, 10,000 | Instant, 40,000 |
|---|---|---|---|---|---|
| Batching at the origin | 6 | 8, 6, 7 | 6, 6 | 10 | 16 |
| Until the origin has the proposal | 20 | 88, 33, 33 | 56, 35 | 34 | 57 |
| Until it has checked the block's batches | 0 | 2, 3, 2 | 0, 2 | 3 | 4 |
| Until a quorum has prepared | 13 | 26, 15, 15 | 27, 42 | 18 | 25 |
| Until a quorum has committed | 13 | 25, 17, 18 | 28, 35 | 19 | 25 |
| Execution | 0 | 1, 1, 1 | 1, 1 | 2 | 8 |
| Gateway and replies; for instant payments, also the later commits | 10 | 29, 24, 31 | 44, 24 | 287 | 2,873 |

| Restart of ten, s | Limit | Half | 90% | Last | The median machine's time |
|---|---|---|---|---|---|
| Until the status answers | 0.05 | 0.11, 0.10 | 0.16, 0.18 | 0.16, 0.37 | |
| Until it is in the current view | 0.13 | 0.74, 0.59 | 1.68, 0.89 | 1.86, 0.99 | |
| Until it has rejoined | 0.4 | 2.99, 2.03 | over 6, 4.06 | over 6, 4.14 | 88–89% computing, 9–11% idle. It receives 32–47 Mbit/s |
| The same with 30 million accounts and empty disks | | 11.3 | over 14 | over 14 | 92% computing, 5% idle |

The last to rejoin had more work. Their firms' callers retried on up to 12,000 connections each, and the gateway and the generator took the cores from the replica.
The two whose generators had cores of their own were among the first. v0.5.0 rejoined in 2.86 / 3.48 / 4.11 s in one run on the same machines, and its payments took 90 / 172 ms without a fault and 178 / 326 ms with ten killed.

The median replica takes 0.95 to 0.97 cores, against a limit of 0.25. It receives 5,100 to 5,400 frames a second for 54 blocks, and writes its log 83 to 92 times. Signature checks take 22% of its time,
of which those of requests take 13%; system calls take 19%, the scheduler 10% and execution 6%.

## The questions after the speed work

1. Which of the targets are met in runs that alternate with v0.5.0, and is the peak or any rejoin worse? This needs the same 31 machines.
2. Does a cluster of 100 voters still wait for seconds while 33 are away (R3304)? The changes were built against a simulation of it, so this needs 100 machines once.

## After the speed work

The build is d5ceacd5. Its runs alternated with v0.5.0 on one set of 31 machines, and both had its generator. A first pair of runs without a fault only warmed up the machines, because the emulated network delays packets after their start. It gave 175 / 687 ms for this build, which ran first, and 104 / 160 for v0.5.0.
Unlike above, the killed firms' callers have pools for 0.4 s of their load, unless a row says otherwise. No answer was wrong or missing, but the runs with a stalled machine never restarted the ten, so their firms' answers are unchecked. The killed firms' generators refuse what exceeds 20,000 waiting payments.
The median machine had 0 to 4% steal time. Each cell lists the runs in order.

| Payments, ms | Limit | Build | Typical (p50) | Slowest 1% (p99) | Highest steal time | The median machine's time |
|---|---|---|---|---|---|---|
| No fault | 62 | Now | 103, 93, 94 | 215, 129, 134 | 26, 17, 22% | 50–51% computing, 43–46% idle, 3% disk. It sends 46–52 Mbit/s |
| | | v0.5.0 | 97, 99, 96 | 168, 133, 128 | 41, 12, 13% | 49–52% computing, 44–48% idle, 2% disk |
| Ten killed; the other firms | 62 | Now | 135, 111, 119 | 309, 177, 182 | 34, 14, 25% | 35–39% computing, 57–60% idle, 2% disk |
| | | v0.5.0 | 115, 109, 111 | 159, 184, 147 | 12, 11, 10% | 41% computing, 54–55% idle, 2% disk |
| The first 3 s after the kill | | Now | 156, 103, 124 | 931, 244, 391 | 32, 10, 26% | |
| | | v0.5.0 | 110, 106, 135 | 417, 456, 469 | 8, 7, 11% | |
| Ten killed, and a needed machine stalled for 55% of the time | 62 | Now | 118, 116, 129 | 195, 192, 217 | 9, 6, 32% | 33–34% computing, 63–64% idle |
| | | v0.5.0 | 147, 138, 132 | 227, 242, 234 | 12, 11, 7% | 40–41% computing, 55–56% idle |
| Instant, 40,000 a second | 124 | Now | 323, 298, 309 | 531, 427, 478 | 18, 9, 20% | 64–66% computing, 28–31% idle, 3% disk. It receives 185 Mbit/s |
| | | v0.5.0 | 838, 795, 861 | 2,531, 2,322, 2,505 | 23, 13, 10% | 67–70% computing, 27–29% idle. The generators refused 3.4 to 4.6% |
| Instant, 10,000 a second | 124 | Now | 196 | 260 | 10% | 60% computing, 35% idle |

With both builds, only the instant payments that payees left unanswered expired. Most of the 27% above came from [the generator's pools](reservation-feed.md#wrong-guesses).

**With ten killed and no stalled machine, these runs show no gain, and two of three are worse than v0.5.0.** The needed machines had more steal time in each run of the new build, which always ran first.
The runs with a stalled machine had the other order, and that excess in one of three. [Earlier pairs](slow-needed-voter.md#result) had the excess under v0.5.0. So it is probably chance, but that is not shown.
v0.5.0 itself met the target on these hosts, which were much quieter than those on which it had taken 183 to 619 ms.

| A payment's stage, ms | Limit | No fault | Ten killed | And one stalled | Instant, 40,000 |
|---|---|---|---|---|---|
| Batching at the origin | 6 | 5, 3, 3 | 3, 5, 4 | 3, 3, 2 | 16, 14, 14 |
| Until the origin has the proposal | 20 | 33, 28, 28 | 30, 33, 31 | 27, 28, 28 | 36, 33, 33 |
| Until it has checked the block's batches | 0 | 4, 2, 2 | 1, 1, 1 | 1, 1, 1 | 9, 10, 10 |
| Until a quorum has prepared | 13 | 16, 15, 15 | 39, 21, 25 | 30, 29, 35 | 25, 22, 22 |
| Until a quorum has committed | 13 | 18, 18, 18 | 32, 23, 26 | 27, 26, 32 | 23, 22, 22 |
| Execution | 0 | 1, 1, 1 | 1, 1, 1 | 1, 1, 1 | 9, 8, 7 |
| Gateway and replies; for instant payments, also the second commit | 10 | 29, 28, 28 | 35, 33, 33 | 32, 32, 33 | 192, 177, 182 |

The gateway's part grew as batching shrank, because a gateway now waits for its origin's next batch itself.

| Restart of ten, s | Limit | Build | Half | 90% | Last | The median machine's time, and why the last were last |
|---|---|---|---|---|---|---|
| Until the status answers | 0.05 | Now | 0.06, 0.05, 0.06 | 0.12, 0.09, 0.12 | 0.16, 0.11, 0.13 | |
| | | v0.5.0 | 0.05, 0.06, 0.07 | 0.08, 0.09, 0.11 | 0.13, 0.10, 0.11 | |
| Until it is in the current view | 0.13 | Now | 0.27, 0.21, 0.23 | 0.46, 0.27, 0.27 | 0.62, 0.31, 0.29 | |
| | | v0.5.0 | 0.30, 0.30, 0.27 | 0.41, 0.36, 0.30 | 0.62, 0.36, 0.34 | |
| **Until it has rejoined** | 0.4 | Now | 0.73, 0.59, 0.60 | 1.00, 0.79, 0.78 | 1.04, 0.82, 0.81 | 79–82% computing, 16–17% idle. It receives 40–44 Mbit/s. Probably slower machines: members 6 and 7 were among the last four in every run |
| | | v0.5.0 | 0.79, 0.78, 0.73 | 0.92, 0.83, 0.81 | 1.42, 0.96, 0.90 | 74–79% computing, 19–22% idle |
| The same while callers retry on 12,000 connections | | Now | 1.14 | 3.16 | 4.48 | 89% computing. The other firms' p99 in those 10 s was 1,178 ms |
| | | v0.5.0 | 2.32 | 3.39 | 6.20 | 90% computing. That p99 was 311 ms |
| 30 million accounts, empty disks | | Now | 4.96 | 6.62 | 7.19 | 90% computing. Member 6 was last with both builds |
| | | v0.5.0 | 7.35 | 10.65 | 10.65 | 93% computing |

| Cores of a replica with its gateway: median / most | Now | v0.5.0 |
|---|---|---|
| No fault | 0.90 / 1.25, 0.93 / 1.29, 0.93 / 1.50 | 0.91 / 1.32, 0.94 / 1.24, 0.95 / 1.65 |
| Ten killed | 0.65 / 1.14, 0.74 / 1.01, 0.70 / 1.24 | 0.81 / 1.10, 0.82 / 1.04, 0.79 / 1.45 |
| Instant, 40,000 a second | 1.32 / 2.82, 1.28 / 2.47, 1.30 / 2.56 | 1.48 / 2.96, 1.52 / 2.41, 1.51 / 2.48 |

**The peak** with equal senders on 2 Gbit/s was 624,000, 609,000 and 638,000 a second over 15 s, against 568,000, 641,000 and 605,000 for v0.5.0, with at most 30% steal time.
The largest replica had 594 to 603 MB, against 567 to 574. With both builds, one machine was over 250 ms behind for most of the time in most runs. A restart at the peak was not measured.

### One machine

31 replicas shared 32 cores, in two alternating runs of each build. Every scenario passed, without a view change. The host was busy in the second run of d5ceacd5.

| Measure | Now | v0.5.0 |
|---|---|---|
| `restart-and-cut-ten`: rejoin after a restart; a cut; a pause, s | 0.64, 0.71; 0.27, 0.34; 0.49, 0.40 | 0.92, 0.56; 0.40, 0.29; 0.38, 0.36 |
| `link-60-mbit`: a restart; a cut; an empty disk, s | 0.66, 0.88; 0.94, 1.01; 1.44, 1.37 | 0.75, 0.64; 1.06, 0.91; 1.60, 1.55 |
| `liars-flood-at-peak`: the share of the peak that ten remove | 40%, 52% | 60%, 34% |
| The same: instructions refused or unanswered, millions | 3.5, 4.0 | 1.5, 3.1 |
| A gateway's CPU time for a single payment; in a batch, µs | 69, 85; 20, 22 | 71, 96; 21, 21 |

### 100 voters

The build is 29c2d7e7, on 100 such machines, in two pairs of runs. Members 1 to 33 were killed for 20 s. The highest steal time was 27 to 47% in these phases.
Most of the killed firms' generators had not worked off their backlog when a run ended, so their answers are unchecked. Nor had the busiest firm's in the first pair.

| Measure | Now | v0.5.0 |
|---|---|---|
| No fault, members 34 to 99: p50 / p99, ms | 259 / 856, 194 / 847 | 224 / 1,008, 209 / 1,264 |
| 33 killed, members 34 to 99: p50 / p99, ms | 371 / 675, 349 / 786 | 588 / 1,581, 363 / 1,027 |
| The same with the busiest firm, second pair | 1,050 / 9,126 | 688 / 10,068 |
| Cores of the median replica meanwhile | 0.75, 0.74 | 0.98, 1.00 |
| Their rejoin: half / 90% / last, s | 1.06 / 1.45 / 1.80, 1.02 / 1.37 / 1.57 | 1.23 / 1.84 / 2.43, 1.25 / 1.76 / 1.97 |

**The busiest firm waits for seconds with both builds** while 33 are away. It sends 9,300 payments a second. [A later trace](bugs/r3304-slow-needed-voter.md#the-busiest-firm) showed that its generator had exceeded the connection limit of its gateway.

## What stands in the way

| Target | Reached | The measurement that shows what is left |
|---|---|---|
| Ten away: 124 / 250 ms | In four of six runs | The slowest needed machine's own delay counts twice: each quorum takes 21 to 39 ms, against 13. [A longer interval](slow-needed-voter.md#what-stands-in-the-way) lowers that no further |
| Instant: 1% expire, p99 of 300 ms | 1%; 427 to 531 ms | One commit takes about 110 ms before its reply at this load, with blocks 30 ms apart. [The busiest firm](reservation-feed.md#what-stands-in-the-way-of-a-p99-of-300-ms) uses 2.5 to 2.8 cores and is a party to half of all payments |
| Rejoin: 0.8 s for 90%, 1.5 s for the last | 90% in two of three runs; the last in all | The machines compute for 80% of the time, mostly in [the first access to fresh memory](rejoin-timeline.md#what-stands-in-the-way-fresh-memory) |
| No fault: 85 / 124 ms | No: 94 / 134 | Of the 34 ms above the limit, about 18 are in [the gateway](gateway-send-times.md), which waits for its batch and its audit sync, 8 before the proposal and 7 in the two quorums |
| 0.45 and 1.0 cores | No: 0.93 and 1.3 | The profile is flat, and grows with blocks times peers: [88 signatures a block](signatures-per-block.md) take 19%, and [sockets and wake-ups](wake-ups.md) about 25%. With 32 blocks a second, 20 peers and half of the load, a replica takes 0.63 cores. Fewer blocks cost latency, which is the earlier target |
| 100 voters: 0.5 s and 5 s | The rejoin, and the p50 without the busiest firm | See above |
| 30 million accounts: 4.5 s | No: 7.2 s | Building the opening accounts in fresh memory, on machines that compute for 90% of the time |
