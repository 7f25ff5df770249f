# Congestion collapse on thin links

## Problem

With every link at 120 Mbit/s and no delay, p99 was 283 to 369 ms, and one run did not end within 90 s.

## Wrong guesses

- **The leader's certificates fill its link.** They would, but pacing lowers the block rate. With relays and 10 ms blocks the simulated
  leader needs 38 Mbit/s, and on a link of 105 the p50 was still 332 ms.
- **Certificate relays hang.** The run that did not end had them on, but the next one had not: 68 view changes, 11,900/s saved and a p99 of 67 s.
  The scenario runner waits for as long as any answer arrives, and that run ended after 95 s with every request saved.

## Cause

Thirty copies of a 15 KB batch take 30 ms, and voters fetched a batch 5 ms after its proposal. Every repair then added traffic:

| Feedback | Change |
|---|---|
| All voters fetch the batch from the leader | They send `LateBatch`, which has the same effect on the leader's choice, and wait for as long as 32 Mbit/s needs |
| They blame the relay, or the leader awaits the lane, and the busiest origin sends 30 copies itself | An awaited origin keeps its relays |
| Voters fetch an awaited lane at once, which keeps it awaited | Only if its origin has not delivered to them for 2 s |
| Latency lengthens batches, and one of 128 KiB occupies an uplink for 260 ms | Batches grow only with throughput, from 17 KiB; runs end at 33 KiB |
| An origin resends such a batch to everyone every 250 ms | The interval grows with the size |
| An idle origin saves up 8 MiB of direct copies | 1 MiB, and more under load |
| The leader relays reported lanes to everyone | Not while more than f lanes are late |

## Measurements

31 replicas on one machine that other work kept saturated, 40,000/s, one run each. The p50 before the cap shows the noise; it is about 20 ms on the idle machine.

| `links-all-120-mbit` | p50 before the cap, ms | p50 / p99 capped, ms | View changes |
|---|---|---|---|
| Before | 32 | 34,603 / 67,109 | 68 |
| Before, with certificate relays | 25 | 180 / 346 | 1 |
| The longer wait before a fetch alone | 33 | 63 / 113 | 0 |
| All changes but shorter runs | 58 | 78 / 254 | 0 |
| All changes | 50 | 70 / 127 | 0 |

| `links-all-120-mbit-backlog`: 2 s without a quorum | p50 before the cap, ms | Saved/s in the next 8 s | View changes |
|---|---|---|---|
| Longer waits, resends by size, less direct sending | 60 | 20,300 | 23 |
| With `LateBatch` | 73 | 19,100 | 15 |
| With smaller batches | 151 | 50,600 | 2 |
| After clients began to sign indivisible runs of 64 KiB | 56 | 19,800 | 12 |
| With runs of 32 KiB | 50 | 40,800 | 10 |
| All changes | 40 | 50,000 | 4 |

A wait of 250 ms before every fetch also drained the backlog in the simulator. It was dropped because one slow origin could then hold every block for that long.

Clusters of up to ten voters keep the 8 MiB. With less, `TestReplayFillsAThinLinkWithoutDuplicates` fails on its link that the live stream fills to 83%:
once both origins use relays, the rejoiner gives up waiting for queued batches, and in one seed of four it had not caught up after 60 s. A long load would spend the 8 MiB too.

**Left.** A backlog on such links still costs view changes. A leader that drains it at the link's rate stays below the threshold for a busy
cluster, and twice the payment stream was received meanwhile, probably because clients repeat requests through other origins.
