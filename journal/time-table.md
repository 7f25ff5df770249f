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
