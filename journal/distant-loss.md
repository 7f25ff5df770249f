# Loss on distant links

**Problem.** A voter 250 ms away with 1 or 3% loss did not rejoin ([R601](bugs/r601-distant-voter-stays-syncing.md)). A rejoined replica may lag by 250 ms, of which the trip takes 125.
A retransmission takes 250 more, and the standard load of 3,300 packets a second loses eight in each round trip at 1%. So no transport that repeats lost packets can meet the definition, except by luck.

| Option | Verdict |
|---|---|
| Each message on two TCP connections | Not built. A connection of 550 packets a second is blocked 80% of the time at 1% |
| Parity across many TCP connections | Not built. With 16 to each peer, about 40% of them would be blocked at 3% |
| A transport of our own on UDP | Not built. It needs its own congestion control, and a second path for peers without UDP |
| A copy of the TCP stream on UDP, with parity | Chosen. TCP still does everything else, the protocol sees one ordered stream, and nothing is negotiated |

The copy must hold the data and not only parity, because the kernel does not hand over what arrived behind a lost packet. **It costs about 2.5 times the traffic** on such a link, one UDP socket for each distant connection, and the module `klauspost/reedsolomon`.
A link that is near, or has no loss, sends no copy. A distant one without loss sends probes in a connection's first 5 s.

## The matrix

These are the seconds until one distant voter of seven has rejoined under the standard load, over a cut, a restart and an empty disk. All processes shared three cores of a busy machine.
"Before" is one run of 05b86092 with 10% jitter (250 ms and 1%: without). "After" is one run with jitter and one without.

| Round trip | Loss | Before | After |
|---|---|---|---|
| 20 ms | 0 | 0.6–1.5 | 0.5–1.4 |
| 20 ms | 1% | 0.6–1.9 | 0.6–1.2 |
| 20 ms | 3% | 1.0–6.8 | 0.7–1.7 |
| 100 ms | 0 | 1.4–2.2 | 1.3–2.1 |
| 100 ms | 1% | 2.9–3.4 | 1.6–1.9 |
| 100 ms | 3% | 3.4–6.5 | 1.6–2.4 |
| 250 ms | 0 | 4.2–6.5 | 3.4–4.5 |
| 250 ms | 1% | 9.0, 23 and none in 40 | 3.8–4.3 |
| 250 ms | 3% | None in 40 | 4.9–7.1 |

| Further case | Before | After |
|---|---|---|
| 200 ms, 10% | Not run | 5.2–6.3 |
| 250 ms, 1%, 120 Mbit/s | Not run | 4.1–7.5 |
| 250 ms, 1%, 60 Mbit/s | 26 after a cut | None in 40, with an earlier build. The copies do not fit |
| 250 ms, no loss, 60 Mbit/s | 4.2–4.6 | 3.9–5.7 |
| 100 ms, 1%, three peers of v0.5.0 | Not run | 1.8–3.1 |

The matrix ran before the pause on a full link (R8) was merged. That rule took a slow start for a full link, and three of three cuts at 250 ms and 3% then missed, so it now applies only below 100 ms. A limit of 75 ms brought R8 back at 90 ms, under 5 of 12 seeds.
After the merge, these cells ran with jitter: 1.0–2.1 s at 20 ms and 3%, 2.0–2.2 at 100 ms and 3%, 4.2–5.3 at 250 ms without loss, and 5.9–7.6 at 250 ms and 3%.
At 250 ms and 1%, **the first run's cut took 26 s,** while compilers ran and the cluster's own p99 was 2.1 s. A second run took 3.7–4.8 s.

**The cut at 250 ms and 3% is not reliable yet.** In that step the link becomes distant only a second before the cut. Of 17 further runs of it alone, nine of them after the merge, 14 took 4.1 to 7.1 s and three missed the 10 s.
One of those shared its cores with a compiler. In the other two the replica voted in time, but was about 0.6 s behind. The one that was traced had copies from every peer, and paused its pushes 6 s after the heal.
Which connection was late, and why, was not found.

## What failed

- **Restarting BBR whenever it had left its startup.** That included the round trips in which it probes with a window of four packets, and the restart then forgot the earlier window. Connections fell to 20 KB/s. It now restarts only from the steady state, with a full window.
- **Copies only from 120 ms.** An empty disk at 100 ms and 3% took 11.3 s in one of three runs.
- **Waiting for the loss meter.** It needs losses in four of ten ticks, which a connection in slow start reached after up to 4 s.
- **Recognizing an outage by retransmission timeouts.** A connection that sends a status in each tick had none in a cut of 4 s, apparently because each send restarts the kernel's timer. Silence is the signal now.
