# The peak: flow control, windows and intervals

## Problem

The peak on separate machines had fallen from 555,000 to about 400,000 payments a second, and a slow replica that restarted at the peak needed 9 s.
The goal was twice the peak of 36bc78e, where the peak is the rate that every correct replica can follow.

## Roofline

Every replica executes and stores every payment, so 31 replicas on 32 cores have 1.03 core-µs for each payment and replica at a million a second,
gateways and load generator included. 36bc78e takes 2.5 to 3.1 µs. On separate machines the slowest replica sets the peak, so flow control must
keep that replica busy without leaving it behind.

## One rule on the lag

36bc78e had two regimes. A voter that was 32 blocks behind for 1.5 s made origins ramp down to half. Within 15 s of that voter's last absence they
fell to 5 MiB/s at once, or about 64,000 payments a second. The start of a cluster counted as an absence, so a short benchmark ran mostly in the second regime.
A replica's own lag did not count at its own origin.

The share of the unlimited rate is now a function of the longest lag in seconds ([timing.md](../docs/internals/timing.md#headroom-for-a-rejoin)).
The runs have four replicas on four shared cores, one of them on a core that it shares with a busy loop, and 15 s of a closed loop. Each cell is one run.

| Rule | Slow replica at about 0.75 of the others | At about 0.55 |
|---|---|---|
| 36bc78e | 207,000/s, swinging between 52,000 and 359,000; it often does not vote | 133,000/s; up to 2.8 s behind |
| Linear from 0.25 to 1 s, never below 65% without an absence (6563c7de) | 273,000/s; it always votes | 216,000/s, but 3.2 s behind and rising |
| The same, with half of the reserve for a voter that has not been absent | | 196,000 and 217,000/s; up to 1.2 s behind, in a cycle of 2 s |
| **Halving with each 0.45 s, and such a reserve** | | 216,000 and 264,000/s; up to 1.4 s behind |

The other tenants of those cores changed the unlimited rate by a factor of two within a run, so the lags are upper bounds. In the model of `lag_test.go`, with 200 ms of queues, the
linear slope oscillates at half speed and loses 6%. Its loop gain grows as the share falls. The exponential one has a constant gain, and keeps the lag under 1 s after the first overshoot.

Options that were not built:

- **Pausing admission for a bounded share of the time** needs no estimate of the unlimited rate. But a pause must outlast the queues to have any effect, so liars would cause waits of a second.
- **Limiting the leader** would also limit faulty origins. Followers would count the backlog against it.

The half reserves became one shared reserve, after ten flooding replicas that lagged by themselves had been seen to cause shares of 0.14 to 0.6.
The same runs led to a quicker measurement of the unlimited rate: a standing lag had held a rising load at its first value for 10 s.
The lowest admission rose from 5 to 6.5 MiB/s, because envelopes have made the standard load a third larger.

A false claim costs 35% for ever, and the reserves of ten liars 4% more. Their first use is not bounded by that: ten liars that take turns after feigned absences can hold the cluster
at the standard load for 200 s, against 300 s before. A flood and a false lag add up.

## A restart at the peak (R9)

The reproduction restarts a replica that has a third of a core. Each figure is one run on four shared cores.

| Change | Seconds |
|---|---|
| Before | 9.0 |
| The rule on the lag | 10.5 |
| Blocks come every 40 ms while the share is 0, instead of 185 a second | 7.4, 7.9 |
| Archiving waits for the rejoin | 3.2 |
| The exponential slope, which reaches 0 after 1.5 s | 4.2, 5.4 |
| With the read-ahead of the log, the one clock and 6.5 MiB/s | 2.7, 4.1, 4.2 |

The wrong guess was that this bug was in flow control. A profile of the rejoiner showed that half of its time went into compressing its old log.
In `restart-at-peak` with 7 replicas on those cores, the rejoin took 1.2, 1.4 and 1.8 s, alternating with 1.3, 1.6 and 1.6 s for 36bc78e. One earlier pair at a higher rate
gave 2.4 against 2.1 s, and one of `rejoin-at-400000` at half its rate 2.5 against 1.8 s.

## Windows

A firm with 29% of 700,000 payments a second has 4.7 MB of weight in flight at a latency of 200 ms. Its session allowed 1 MiB on one machine and 3 MiB at
20 ms round trips, and its lane two thirds of that. Both now follow the rate. A fixed larger window would only have lengthened every queue of a cluster with thin links.

## A lane's turn

A turn ended with the first batch beyond 64 KiB, so a flood of 512 KiB batches got eight times the share of a lane with small ones: 79% of full blocks for ten of 31 lanes.
A lane now skips turns for its excess, which leaves them 32%. The debt is bounded by what the lane's share of the cluster commits in T/4, because
voters, also those of earlier releases, expect every lane's first batch to be ordered in time.

`liars-flood-at-peak` with 31 replicas on 32 cores, where the liars share the cores. Thousands a second before and during the flood, one run each:

| Build | Before | During | Removed | Host |
|---|---|---|---|---|
| 36bc78e | 447 | 355 | 21% | Quiet |
| With the debt, and a reserve for each voter | 528 | 133 | **75%** | Quiet |
| 36bc78e | 348 | 275 | 21% | 65 s of steal time |
| With the shared reserve and the quicker measurement | 414 | 299 | 28% | 24 s |
| The same | 278 | 85 | **70%** | 254 s |
| The same without the debt | 275 | 193 | 30% | 157 s |
| The same with the debt, without flow control | 185 | 115 | 38% | 324 s |
| Final, three runs | 455, 467, 521 | 255, 264, 289 | **44, 43, 44%** | Under 45 s |
| Final without the debt, alternating with those | 438, 511, 535 | 247, 293, 319 | 44, 43, 40% | Under 45 s |

**The target of 40% is missed, and the debt gains nothing here,** probably because this flood breaks its own lane with gaps, so that little of it is ordered. Only the unit test shows its effect.
In these runs the liars lag by themselves, so flow control adds to the flood.
Sessions that began at a liar's lane must also fail over, which takes the first 2 s in every build.

## Intervals, threads and memory on one machine

31 replicas on 32 cores with tmpfs, equal senders through gateways, 7 s of a closed loop, one run each. Rows of one group ran on one machine.

| Setting | Thousand/s | CPU µs a payment, all replicas |
|---|---|---|
| 36bc78e | 292 | 96 |
| The rule on the lag and the earlier changes of this release | 353 | 80 |
| Blocks, batches and requests at least 25 / 50 / 100 ms apart | 338 / 371 / 334 | 83 / 76 / 77 |
| Only blocks / blocks and batches 50 ms apart | 340 / 375 | 84 / 76 |
| | | |
| 36bc78e, with twice the window: equal senders / one firm at 29% | 382 / 290 | 78 / 93 |
| Staged execution, grouped HTTP, the windows and the interval of up to 40 ms | 437, 453, 463 / 421 | 63 to 66 / 66 |
| 1 / 2 threads a replica instead of 3 | 454 / 445, 462 | 58 / 65, 63 |
| 256 MiB of heap headroom | 442 | 66 |
| Huge pages for the whole heap | 422, 425 | 68 |
| | | |
| 36bc78e | 347 | 85 |
| The one clock | 420, 422 | 69 |
| A tick of 60 / 80 ms | 423 / 433 | 68 / 67 |

So longer intervals gain at most 6% there, because a saturated cluster has lengthened them already. They should matter more at 20 ms round trips, where the interval
had been at most 20 ms and every vote goes to all. Threads, heap headroom and huge pages gain nothing.

Wrong guess: that certificates were 6 to 10% of the CPU time whatever the tick. The suite's profiles had included the 250 small blocks with which 31 gateways start.
They now begin with the load. With envelopes, at 338,000 a second and 85 µs:

| Work | Share |
|---|---|
| Execution, of which decoding 8 and cache misses on accounts 7 | 26% |
| Gateway: HTTP and JSON 10, sealing and lookups 5, outbox 3 | 18% |
| Reading frames: TLS and sockets 7, decoding and hashing 4 | 11% |
| Ed25519: requests and batches 5, certificates 2.5 | 8% |
| Writing frames | 7% |
| Log / statement index / garbage collector | 5 / 3.5 / 2% |

Over 30 s, that version saved 353,000 a second with a longest lag of 0.39 s. 36bc78e saved 329,000 with one of 1.75 s, which is too long to count as its peak. Those are one run each.
Protocol version 5, with its envelopes, thus takes back most of the gain of the earlier rows.

**Twice the peak was not reached on one machine.** It needs about 40 µs a payment. Execution and the gateway alone take 37, and nothing else exceeds 11%.
The log copies a payload once and writes it once, and snapshots are under 2%, so neither was changed.

## The load generator

Decoding responses with json/v2 was 41% of its time, and is 21 to 25% with fastjson. At the peak of 31 replicas it takes 5 µs a payment, down from 7.5.
It opens its connections before the load starts, because the dials of the first second had set the p99 of short runs.
