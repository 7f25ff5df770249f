# Serving follows the uplink, and peers share the CPU

**Problem.** Serving budgets were constants above the speed of a slow uplink, so downloads from replicas with 40 Mbit/s made all payments wait 7 to 8 s.
Receive budgets counted frames and bytes, and let ten peers occupy 3.7 of 4 cores.

One limiter, `tokenbucket.Shared`, now divides three rates equally among those that need them: the uplink, reads for peers, and handling time.
It replaces nine rate limits with 14 constants. The three have 27, counting literal factors; 16 belong to the pacer.

## The signal

| Option | Result |
|---|---|
| Smoothed minus minimum round trip of the control connections | Not built: it includes delayed acknowledgments, and the kernel keeps its minimum for 300 s after a change of route |
| The same of each download's connection | Not built: the downloader controls it, and it includes the queue that a rejoiner's window keeps on its own link |
| Heartbeats to 3 random peers, one timely; +10% or −25% | In the model of `pacer_test.go`, a queue of 13 ms; 45 ms at 20 ms round trips; 100 ms if a third hide it |
| 5 peers, two timely, half the allowance for distance; the increase scaled by the last probe's headroom | 9, 21 and 100 ms |
| The headroom averaged over all five (chosen) | 9, 21 and 40 ms |

Wrong guess: that a downward drift suffices against peers that hide the queue. The rate is a random walk, and its excursions set the p99.

In the simulator, a replay from slow uplinks raised p99 from 71 ms to 420 ms unpaced, and to 115 ms paced. Halving the rate while no write waits
gave 96 ms. Cutting it to twice the throughput gave 86 ms, but that figure is a tick old when a transfer starts on a fast link.

## Real processes

31 replicas on 32 otherwise idle cores, at the standard load, alternately. Outages were shortened to 4 or 5 s.

| | Before | After |
|---|---|---|
| Twelve uplinks of 40 Mbit/s, p99, ms | 44, 107, 86 | 62, 158, 69 |
| Ten peers download history from them, first second | 4,293, 4,686, 5,800 | 453, 1,004, 414 |
| The next 4 s | 6,947, 7,766, 8,028 | 127, 516, 352 |
| Their p50; view changes | 4,014–4,653; 4, 5, 5 | 24–40; none |
| Ten rejoin after a cut, s | 0.39, 0.32, 0.27 | 0.26, 0.27, 0.35 |
| After a pause | 0.43, 0.36, 0.32 | 0.38, 0.33, 0.36 |
| After a kill | 1.10, 0.48, 0.57 | 0.52, 0.59, 0.53 |
| While ten others stop | 0.35, 0.22, 0.29 | 0.20, 0.22, 0.36 |
| 120 Mbit/s: restart / cut / empty disk | 0.39–0.44 / 0.30–0.38 / 0.67–0.75 | 0.39–0.43 / 0.30–0.32 / 0.71–0.86 |
| 60 Mbit/s | 0.88–0.96 / 0.40–0.61 / 0.94–1.02 | 0.92–0.94 / 0.39–0.58 / 1.00–1.07 |
| Ten peers flood one replica: its cores, six runs | 3.7–3.8 | 1.4–1.6 |
| p99, ms | 135–192 | 24–28, once 63 |

The p99 under downloads is 2 to 5 times the usual one, and misses the target of 1.5. The presumed cause is relay work on the same uplinks. With six slow uplinks
and ten replicas cut off, p99 was 1.0 to 4.6 s before, 1.6 to 6.8 s after, and 2.3 to 5.1 s after with the pacer disabled, although nobody was rejoining.

## Handling time

Slots for peers beyond their share were not built: a reader has one frame at a time, so a correct peer would wait for a flood's frame after each of its own.
A fixed half of the machine would also limit a cluster in which every peer is busy, so each is guaranteed 1/n.

Strict priority of a peer's control frames starved its batches once those frames exceeded its share. That build failed `liars-fetch-flood` in four of four runs with
`request_overdue`, presumably because the leader alone read the flooding origins late. A payload now waits longer only by its own cost.
