# Batch and block pacing

**Problem.** One default must serve 10 instructions a second and the peak. With fixed intervals (3.7 ms
between batches, 5 ms between blocks at 31 replicas), 40,000 single-instruction requests a second were not
sustained: 30,000/s saved, p50 1.8 s. The cause was arithmetic that I had skipped: 31 origins sealing every
3.7 ms make 8,400 batches a second, each sent to 30 peers at about 50 µs a message, which is 12 cores.

All runs below are 31 replicas on one 32-core virtual machine, on disk, one run each unless a range is
given. The host was shared, so differences under 15% mean little.

## What a block costs

Standard load, eager proposals, fixed intervals:

| Setting | Blocks/s | p50, ms | Cores |
|---|---|---|---|
| 5 ms interval | 199 | 17.9 | 18.9 |
| 10 ms interval | 101 | 18.3 | 13.6 |
| Pipeline depth 1 | 118 | 17.5 | 15.0 |
| Pipeline depth 2 | 181 | 16.7 | 18.2 |

A block costs 53 ms of CPU across the cluster, a third of it in two certificate checks per replica. Halving
the block rate costs almost no latency, since the fsyncs and wake-ups that remain become faster. Depth 1
does as well here, but would add a whole commit time to every request on a wide-area network.

## Chosen: pace by queueing time

The interval is a share of the commit latency, less the network round trips in it. Round trips do not grow
with load and should not slow the pipeline; the rest is time in queues. The estimate is the minimum of the
last four samples. A moving average was rejected because one view change would inflate it for twenty blocks.

| Share | Standard load p50 / p99, ms | K=1 at 40,000/s: saved, p50 / p99 |
|---|---|---|
| Fixed, with acknowledgments | 28.7 / 94 (p99 from checkpoints) | 30,165; 1,779 / 7,029 |
| 30% | 17.8 / 25.4 | 39,658; 193 / 520 |
| 100% | 19.1 / 32.1 | 39,560; 156 / 360 |

The default is 50%. An idle cluster sends the first batch and the first block at once.

## Weight in flight

A fixed 16 MiB in flight would be 400 ms of queue at the K=1 peak and too little for a fast wide-area
cluster. The limit is what committed in the last two fifths of a timeout, and at least 1 MiB.

## Overload

| Observation | Cause | Change |
|---|---|---|
| 1 to 3 view changes in every peak run | The leader ran the overdue deadline on itself, and a leader's SUSPECT is a handover | Leaders have no such deadline |
| 6 view changes at 800,000/s offered | The virtual disk takes 1.7 GB/s for about 7 GB and is then throttled to 0.4 GB/s | Deadlines grow by four of the replica's own slowest writes, and a slow local disk counts as load |
| 540 MB at the peak | 2 MiB lane quotas | 1 MiB: 354 to 375 MB |

Wrong guesses about the disk peak: dropping old segments from the page cache (234,000 and 267,000/s against
315,000 and 302,000) and 128 MiB segments (280,000) gained nothing. Device counters showed the disk at its
limit in every case, at about 150 bytes per instruction and replica.

`GOMAXPROCS=2` instead of 4 gave 686,000/s against 557,000 on tmpfs and 46,600 against 39,500 at K=1, but a
p50 of 19.4 to 21.2 ms against 17.9 at standard load. With 1, p50 was 65 ms: an fsync holds the only thread.

## Ten replicas rejoin at once

On one machine, ten rejoiners and their servers saturate CPUs and disk for about a second while exactly a quorum
votes, and followers replaced a correct leader in some runs. The round trip that scales the timeout is a minimum
of four samples, which is too slow for such a burst. Deadlines now also allow for the latest quorum round trip, up
to one extra timeout. One of the ten also took 3 s for a transfer that took the others 0.7 s. The likely cause is
a request whose response had no bulk connection yet, so such requests are now repeated when the peer connects.
With both changes, one run of ten empty disks went from 4.1 s and a view change to 2.1 s and none.

## On a quiet machine

31 replicas, GOMAXPROCS=2, peaks on tmpfs over 4 s in thousand instructions/s. The host was contended in the first default
run and in the third runs at 0%, which came ten minutes later.

| `pacing_percent` | K=100 | K=1 | p50 at 10/s on disk, ms |
|---|---|---|---|
| 0 | 572, 639, 502 | 43.9, 46.8, 39.2 | 10.7, 10.5 |
| 50, the default | 413, 687, 596 | 45.0, 50.1, 46.5 | 11.0, 10.3 |
| 100 | 671, 713 | 48.6, 51.5 | |

Pacing costs nothing when idle. At the peaks it gains about 7% in the quiet pair of runs, less than I expected from the
first table. 100% gains another 3% there, but had the worse tail at standard load above, so 50% stays.

| GOMAXPROCS | Standard load p50 / p99, ms | K=100 | K=1 |
|---|---|---|---|
| 2 | 26.3 / 46.6, 19.2 / 29.3, 18.5 / 27.9 | 413, 687, 596 | 45.0, 50.1, 46.5 |
| 3 | 21.1 / 31.6, 16.6 / 23.6, 16.8 / 23.9 | 578, 693, 700 | 47.9, 51.4, 50.1 |
| 4 | 18.5 / 26.9, 16.9 / 24.1, 17.6 / 25.4 | 554, 673, 640 | 47.5, 51.8, 49.7 |

The earlier lead of 2 over 4 did not repeat. The local cluster now uses 3.

## Blocks of a busy cluster

At both peaks the leader still sent about 100 blocks a second, although requests took 130 to 220 ms, and a follower spent 8 to
10% of its time on certificates. The leader sees only the time from proposal to certificate, while requests wait before and
after it. A busy leader now takes three times the share. One pair of runs on tmpfs, on a machine with other work:

| | Before | After |
|---|---|---|
| 133,000/s: p50 / p99, ms | 20.7 / 40.2 | 19.9 / 38.6 |
| Peak, K=100 | 589,000 | 633,000 |
| Peak, K=1 | 46,500 | 51,600 |
| Blocks in those two peak runs | 876 | 572 |

The standard load is below the threshold, so its latency is unchanged.

## Slow disks at some replicas

In overload runs on a disk that the host had throttled, up to three correct leaders were replaced. Limiting the writes of all 31
replicas to 200 MB/s in a control group repeated that far more strongly: 61 view changes in about 80 s.

I guessed that the disks were saturated with writes just under the 62 ms from which a replica counts as busy. The log showed
otherwise: the replicas that suspected first had write delays of 0 to 12 ms. The limit starved some replicas and not others,
and each replica knew only its own disk. In production the same happens when f+1 firms have slow disks, or one while f are away.

Statuses now carry the write delay, and deadlines use the quorum-th fastest claim, which liars can raise only to that of a
correct replica. The threshold for busy was halved in the same step.

| 900,000/s offered, 200 MB/s from the second second on | View changes |
|---|---|
| Before, 12 s | 12 |
| After, 12 s; 26 s | 2; 2 |

The first one follows the sudden loss of nine tenths of the bandwidth. I did not diagnose the others; a leader whose own disk is
among the starved ones is meant to be replaced. The cluster saved 8,000 to 39,000/s of the 55,000/s that the limit allows.
The lower rates seem to coincide with checkpoints, which write 750 MB.
