# Single payments and the peak on separate machines

## The questions that one machine cannot answer

On one machine with 32 cores, 31 replicas, their gateways and the load generator have about one core for each firm. There, 40,000 single payments a second
exhaust the CPU (p99 of 247, 331 and 364 ms at 818aeb97, against 1,425, 1,651 and 1,848 ms for v0.4.0 in alternating runs, with 23 cores for the replicas), and so does the peak (319,000/s at 3bf1c34b, against 293,000 for v0.4.0). Both figures measure the sum of all processes' CPU time.
The two required targets are defined for 4 cores a firm and round trips of 20 ms, which is 124 cores. So these questions remain:

1. Do all 31 firms carry 40,000 single payments a second with a p99 under 150 ms? If not, does the time go into the busiest firm's CPU or into waits?
2. Is the peak twice that of v0.4.0? If not, which thread or window limits it when CPU time is not shared?

The smallest cluster that answers them has 31 machines with 4 cores. Fewer replicas would change the number of messages, the quorum and the busiest firm's share.
