# 130 of 301 replicas rejoin at once

**Problem.** One saturated run, ten replicas to a machine, had a median rejoin of 16.6 s against 9.6 s on 446c0b1, and spent 54% of its
CPU time in TLS handshakes. The target is 5 s at three to a machine, and over 10 s breaks a promise.

**Wrong guess: that handshakes were the whole cause.** With them fixed, the first run at three to a machine still broke the promise in
every heal. It showed two more causes, which smaller clusters hide because their timeouts are shorter and their budgets per peer larger.

## Roofline

A heal needs about 30,500 pairs × 3 classes = 91,500 handshakes. TLS costs 1 ms for both ends, and the sockets about 0.4 ms more. A machine
with three rejoiners handles 2,700 ends: 1.9 core-seconds, or 0.7 s on the 2.8 cores that statuses and tunnels leave, and twice that on the
slowest processors. The next dial takes up to 0.6 s, the view change 0.3 s and a commit 0.35 s. That is 2 to 2.7 s.

## Result

100 machines of 4 cores, three more for the load, 20 ms round trips, 1 Gbit/s through user-space tunnels; processors differ by up to a factor of 2.
Defaults, 3 million accounts, 40,000/s from 32 clients with Zipf exponent 0.5. Four groups were cut off 5 s apart, each with the leader of that
moment. The last took the quorum away, and all were healed 10.5 s later. The heals of a build are consecutive, on one cluster. The rest of the method
is in `rejoin-measurements.md`; here a rejoiner must also execute a block from after the heal. The log checker was not run.

| Build | Median rejoin, s | Worst, s | Over 10 s | Instructions/s after the heal | p99 before, ms |
|---|---|---|---|---|---|
| 446c0b1, one heal | 3.4 | 3.7 | 0 | about 30,000; the backlog grew | 1,360–1,570 |
| With 1 and 2, same machines | 4.3, 4.2, 4.8 | over 15, over 15, 10.7 | 15, 22, 1 | 70,000, then 13,000; the backlog grew | 490–530 |
| With 1 to 5 (50e7fc0), other machines | 3.1, 3.3, 3.7 | **4.7, 4.7, 6.9** | 0 | rising to 200,000; the backlog drained | 520–550 |

Five of the last build's 388 rejoins, on two machines, missed 5 s; they were not diagnosed. Its worst times are above that of the one heal of 446c0b1.
While the backlog drains, the machines are 70 to 90% busy, and most rejoiners are at times more than 250 ms behind again.

A first start takes 11 to 18 s against 3.5 s. All connections are up after 3 to 4 s of that. The rest passes before the genesis state is loaded, on full
CPUs; the new build generated realistic accounts, which 446c0b1 does not have. It was not profiled.

## 1. Handshakes that only waited for a CPU were repeated

A handshake was repeated after two ticks, up to six at once, and a connection that was silent for five ticks was replaced. Both are meant for lost
packets, which the kernel can tell from a slow peer. Without a retransmission timeout, both now wait 30 ms longer per replica.

100 replicas on 12 cores of a busy machine, 2,000/s, 44 cut off. The heal needs 9,300 handshakes, counted as ClientHello packets. One run each
unless two are listed, so only the counts separate the variants.

| Variant | Handshakes | Worst rejoin, s |
|---|---|---|
| 446c0b1 | 24,000, 32,300 | 5.0, 6.7 |
| Before | 37,600 | 10.1 |
| No repeat without loss | 13,400 | 7.0 |
| Also no replacement without loss | 12,200 | 6.6 |
| Also 2 | 11,800 | 4.8 |

At 301 replicas a heal starts 93,000 handshakes, 2% above the minimum. `rejoin-20-of-100`, alternately on 32 cores with a load average of
170 to 290, took 7.9, 9.0 and 7.4 s against 7.9, 12.6 and 11.1 s. Those runs were stopped after the rejoin.

| Not built | Why |
|---|---|
| X25519 without ML-KEM | About 5% of the CPU time of a heal, for weaker secrecy |
| Session resumption | It saves only the signatures, about as much, and needs tickets that follow key rotation |
| A limit on concurrent handshakes | Faulty peers would hold its slots, and long round trips would idle it. Control connections already come first |

## 2. Every idle gateway was connected to every replica

While its own replica started, a gateway's poll tried all the others, and kept the connections: 109 client connections per replica where
446c0b1 had 10. They were a fifth of the handshake time of a heal. They now close after 10 s without a query.

## 3. Rejoiners replayed from the leader alone

Up to 64 blocks behind, a replica may vote, and it asked the leader for every missing batch below the proposal, committed or not. At 301 replicas,
64 blocks are 13 s. The leader gives one peer 140 kB/s of old blocks, and each request of 1 MiB closed the window to repeats and to the state transfer.
The stragglers that I read stood a few blocks after their old tip, most until replay counted as stalled.

A replica now asks the leader only once every committed block is held or requested, and not again after a block has committed.
Alone, with 31 one-core machines, the timeouts of 301 replicas and 120 Mbit/s, the worst of 13 rejoins went from 7.5 s to 2.6 and 2.7 s.

## 4. Clients resent whole windows

A request timed out at an age of 5 s at most, however steadily its session progressed. A window is 4 MiB at this latency, and each change of origin left one
in another lane. After the second heal the cluster committed 19 MB/s and executed about 1 MB/s. That bound is now ten base timeouts.

**My first version was wrong.** It also scaled the two waits without any progress, to 9 and 30 s. In the 31-machine setup the cluster then
went idle with 340,000 instructions pending, against 56,000 without the change. They are now 3 and 5 s. That setup did not reproduce the collapse,
so the gain of this change alone is shown only in the session's model.

## 5. Congested connections were replaced

Two retransmission timeouts closed a connection if a new one got through: about 1,000 handshakes a second for 5 to 10 s after the later heals. The
threshold now grows with the tick. None were seen afterwards, but 3 and 4 also removed the congestion, so its own gain is unknown.

## Still open

With every link at 25 Mbit/s, 31 replicas, the timeouts of 301 and 8,000/s from 8 clients, the backlog of 30 s without a quorum did not drain in 40 s,
with or without 4. The replicas rejoined in 1.7 s, but origins queued several times what their links carry, and the view changed 12 times.
