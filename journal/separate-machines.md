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
