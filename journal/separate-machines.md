# Single payments and the peak on separate machines

## The questions that one machine cannot answer

On one machine with 32 cores, 31 replicas, their gateways and the load generator have about one core for each firm. There, 40,000 single payments a second
exhaust the CPU (p99 of 247, 331 and 364 ms at 818aeb97, against 1,425, 1,651 and 1,848 ms for v0.4.0 in alternating runs, with 23 cores for the replicas), and so does the peak (319,000/s at 3bf1c34b, against 293,000 for v0.4.0). Both figures measure the sum of all processes' CPU time.
The two required targets are defined for 4 cores a firm and round trips of 20 ms, which is 124 cores. So these questions remain:

1. Do all 31 firms carry 40,000 single payments a second with a p99 under 150 ms? If not, does the time go into the busiest firm's CPU or into waits?
2. Is the peak twice that of v0.4.0? If not, which thread or window limits it when CPU time is not shared?

The smallest cluster that answers them has 31 machines with 4 cores. Fewer replicas would change the number of messages, the quorum and the busiest firm's share.

## The first attempt answered neither

Build dda327ea and v0.4.0 ran once each on 31 machines with 4 cores, round trips of 20 ms and links of 2 Gbit/s, for 20 s after 5 s of warm-up.
The hosts withheld up to 64% of a machine's CPU time (steal time), and the network's tunnels used another 0.2 to 0.5 cores.

| Run | Result | Steal time on the busiest firm's machine |
|---|---|---|
| Single payments, dda327ea | 127 / 3,056 ms at p50 / p99; 37,207 refused; median replica 0.81 cores | 56% |
| Single payments, v0.4.0 | 228 / 4,114 ms; 85,036 refused; 0.97 cores | 5% |
| Batches of 100, dda327ea | 113 / 210 ms; 0.57 cores | 5% |
| Peak, v0.4.0 | 347,000/s, with six replicas behind | 1% |
| Peak, dda327ea | No result: the cluster had no quorum | |
| Peak with one firm at 29%, dda327ea | No result: a generator addressed other members' gateways on its own loopback interface | |

In the run without a quorum, a replica with an empty disk fetched a snapshot of block 1,183, so a replica of the previous run was probably still up.
The runs used the same keys and ports, a few seconds apart. That cause is not confirmed. A second attempt needs new keys for each run, one member's
sessions for each generator under skewed load, and machines with little steal time.

## The second attempt

Both questions are still open, and the same 31 machines are the smallest cluster for them. Each run now has keys of its own, steal time is checked first and recorded for
each run, and the three busiest firms have four more cores, which only their load generators and the network's tunnels use. One short set with profiles shows where the time goes.
The machines are returned while that is worked on, and a second set of alternating runs gives the figures.

The short set raised a third question. These machines lost 0 to 13% of their time while every core spun, but 16% in the median and up to 71% under the real load.
Is the rest of the miss the product's, or the cost of waking an idle virtual CPU and of touching memory for the first time? One machine cannot tell, because its cores are never idle
at this load. A set of single runs on the same 31 machines varies those two conditions, the disk and the flow control.

The alternating set lost the results of the busiest firm's machine, which exceeded a size limit when they were collected. The first question is about that firm,
so the runs with single payments are repeated on 31 new machines, with one run of the instant load at half the rate.

## Results

Each line is one run, with p50 / p99 in ms for single payments and thousands a second for the peak. The short set and the conditions ran 078896ee, the latter with the generator's fix.

| Set | Build and condition | Single | Peak |
|---|---|---|---|
| Short; median steal 9 to 25% | This version | 128 / 391 | 439 |
| | v0.4.0 | 175 / 2,183, with refusals | 404 |
| | `pacing_percent = 0` | 196 / 2,136, with refusals | 510, with five replicas behind |
| Conditions; median steal 2% without busy loops | This version | 98 / 151 | |
| | Full page cache | 93 / 145 | 687 |
| | A busy loop of idle priority on each core | 146 / 1,725 | |
| | Both | 159 / 297 | 527; v0.4.0 392 |
| | Both, and flow control from a lag of 0.5 s in place of 0.15 s | | 491 |
| | Both, without flow control: on disk / on tmpfs | | 637 / 672, with most replicas behind |

**Wrong guess: that waking idle virtual CPUs caused the steal time.** Busy loops made everything worse, probably because the host charges its own work for the machine to the same quota.
The full page cache was kept for both builds. Its gain by itself was not isolated for the peak, since the short set had other hosts. A later onset of flow control gained nothing, so the rule stays.

**The generator caused the busiest firm's collapse, in both builds.** With 2,048 connections, its 11,600 payments a second queued as soon as a request took 176 ms. A shard now has up to 12,000.
With those, v0.4.0 also carries the load, on twice the cores. The earlier comparisons that show it with seconds of waiting overstate this version's gain.

The alternating sets ran b9a2a642, with this version's generator for both builds:

| Measure | This version | v0.4.0 |
|---|---|---|
| Single, first set, without the busiest firm | 96 / 254; 91 / 153; 94 / 153 | 103 / 311; 118 / 296; 92 / 291 |
| Single, repeated set, all firms | 112 / 310; 100 / 271; 93 / 210 | 95 / 982; 102 / 348; 93 / 497 |
| The same, the busiest firm | 121 / 200; 106 / 156; 89 / 145 | 115 / 190; 122 / 313; 90 / 158 |
| Ten down, without the busiest firm | 137 / 244; 164 / 588; 190 / 384 | 137 / 269; 164 / 365; 1,139 / 4,674 |
| Their rejoin after a restart, s | 1.86; 1.39; 3.06 | 3.14; 3.33; 1.85 |
| Peak | 656; 774; 679 | 483; 530; 485 |
| Longest lag of a replica in it, s | 4.2; 9.3; 3.5 | 4.7; 3.1; 5.7 |
| Peak with one restart, and the rejoin | 785, 1.69 s | 578, 0.82 s |

**Neither required target is met.** In each run with single payments, the firm with the worst p99 had 32 to 63% steal time, but the busiest firm also missed 150 ms in two runs of three.
The peak is 1.40 times that of v0.4.0, and by the strict definition neither build's figure counts, because the replica with the most steal time fell seconds behind.

**Roofline.** At 687,000 a second, a replica took 1.65 cores, and the median machine was 72% busy, the rest with the network's tunnel and the generator. Four cores then allow about 950,000, and a machine with 30% steal time about 670,000.
The profile is flat: execution 25%, the gateway about 18%, writing and reading frames 15%, signature checks 7%, SHA-256 6%. Execution takes 0.4 cores, so no single thread is the limit.

**The instant load failed here.** At 40,000 a second, the short set gave 248 / 7,565 ms with 87,664 refusals, and a run with the larger connection pools had waits of over 10 s and did not finish.
At 20,000 a second, the busiest firm's machine used 5.9 cores, of which its replica took 1.5, so its generator, which also plays the payee, was probably saturated. That was not profiled, and a limit in the product is not ruled out.
