# The timing model on separate machines

**Problem.** The new timing model had been run only in the simulator and on one machine. These runs compare it with a4ee3aa on 31 machines.

**Result.** The model stops the view changes beside a congested voter. Beside ten flooding replicas it keeps four to nine times the throughput, but one run still replaced three correct leaders.
It is slower beside a lossy voter and for rejoins over links of 60 to 120 Mbit/s. Most of the lower peak was there before the model.

## Method

Every run is a new cluster with 3 million realistic accounts and default settings. `scripts/measure-member` ran on each machine, and
`scripts/summarize-members` computed the figures. The builds alternated, and every run is listed. View changes are those under load.

- **Machines:** virtual, with 4 cores, 1 Gbit/s each way and 20 ms round trips. Traffic passes through user-space tunnels that use the same cores.
  Packets have up to 60,000 bytes, so loss and queues differ from those of an ordinary network. Processors differ by up to a factor of 2, and speeds vary between runs.
- **Load:** each member's generator runs beside its replica and calls its gateway. Unless stated, the total is 40,000 instructions/s, Zipf-skewed, at K=100.
  Byzantine members and those that stay down send nothing. Latencies are in ms from the due time, and omit the members that a fault hits.
- **Rejoin:** from the process start, or the last failed connection attempt across the cut, to the first status that is in the highest view, votes, and has executed what any correct
  replica had committed 250 ms earlier. A rejoiner is polled every 20 ms, a resumed leader every 50 ms. **Behind** is the share of later statuses that fail the same rule.
- **Limits:** the clusters are under 3 minutes old, so state transfers are small: about 1 MB after 20 s, even to an empty disk. Clock skew was not corrected.
  The generators checked every answer, and none was wrong; the logs were not compared. † marks a run that was stopped before all generators had finished; their latencies are missing.

The model changed during the measurements, so its runs are not repeats of one build. Each build also has all other work of its time.

| Build | Adds |
|---|---|
| Before the model | All other changes since a4ee3aa, as of build D |
| New A | The first version of the model |
| B | A leader keeps every obligation in flight |
| C | Pushes continue during a state transfer |
| D | Bulk traffic starts at a lower rate |
| E | A lane is awaited only briefly at first |
| F | Retransmissions are spaced by the round trip |
| G | An unused incoming index advances only every 5 s |
| H | Changes to the start of an epoch. An unused incoming index reads only what the statement index holds |
| I | Fetch rounds are spaced by the current push timeout |
| J | A lane's fetch widens with the age of each claim |

## Standard load

12 s, after 3 s of warm-up. The target is 0.4 cores.

| Build | p50 / p99 | Cores of the median replica | View changes |
|---|---|---|---|
| a4ee3aa | 87 / 129 | 0.76 | 0 |
| New A | 103 / 165 | 0.82 | 0 |
| a4ee3aa | 81 / 117 | 0.78 | 0 |
| New B | 85 / 131 | 0.81 | 0 |
| a4ee3aa | 78 / 101 | 0.78 | 0 |
| Before the model | 83 / 113 | 0.81 | 0 |
| New F | 83 / 120 | 0.84 | 0 |

## Peak

Equal senders in a closed loop, for 15 s after 3 s of warm-up. The target is 1,000,000/s.

| Build | Thousand/s | p50 / p99 | Largest memory, MB | View changes |
|---|---|---|---|---|
| a4ee3aa | 659 | 484 / 1034 | 585 | 0 |
| New A | 562 | 569 / 1586 | 569 | 0 |
| a4ee3aa | 709 | 446 / 1064 | 546 | 0 |
| New B | 570 | 559 / 1513 | 612 | 0 |
| a4ee3aa, profiled | 721 | 432 / 974 | 562 | 0 |
| New D, profiled | 613 | 491 / 1549 | 622 | 0 |
| a4ee3aa | 734 | 431 / 977 | 552 | 0 |
| Before the model | 657 | 478 / 1205 | 555 | 0 |
| New F | 635 | 506 / 1094 | 562 | 0 |
| a4ee3aa | 675 | 470 / 1066 | 563 | 0 |
| Before the model | 618 | 508 / 1139 | 554 | 0 |
| New H | 604 | 526 / 1169 | 621 | 0 |
| a4ee3aa | 673 | 471 / 990 | 642 | 0 |
| Before the model | 596 | 532 / 1337 | 650 | 0 |
| New H | 586 | 529 / 1389 | 602 | 0 |

The build before the model is 8 to 12% below a4ee3aa, and F and H are a further 2 to 3% lower. H has the cheaper incoming index, so the model's own cost may be higher.
In both profiled runs, the execution queue was busy 80 to 95% of the time at the leader and at one follower. About half of the replicas are behind
at the peak, in either build. In D, the gateway's incoming index took 5% of the CPU time, and the leader's event loop was busy for 33% of the time instead of 18%,
with 4,700 inventory messages a second.

**Twice the peak:** 1,200,000/s offered for 15 s.

| Build | Thousand/s | Commit gap, s | Largest memory, MB | View changes |
|---|---|---|---|---|
| a4ee3aa | 651 | 0.33 | 717 | 0 |
| New A † | 592 | 0.31 | 691 | 0 |
| a4ee3aa | 658 | 0.26 | 766 | 0 |
| New B | 559 | 0.31 | 719 | 0 |
| a4ee3aa | 723 | 0.22 | 670 | 0 |
| New E | 583 | 0.25 | 826 | 0 |

**Restart at the peak:** one follower is killed, and started 5 s later. The target is 2 s. In the run of C it had not rejoined when the load ended, which
**exceeds the promised 10 s**. In that run and the one before it, this machine was behind for 68 to 79% of the time before the kill as well.

| Build | Rejoin, s | Thousand/s after the restart | View changes |
|---|---|---|---|
| a4ee3aa | 2.83 | 646 | 0 |
| New A | 2.02 | 572 | 0 |
| a4ee3aa | 8.98 | 678 | 0 |
| New C | **Over 11.7** | 590 | 0 |
| a4ee3aa | 4.67 | 696 | 0 |
| New E | 1.38 | 556 | 0 |
| a4ee3aa | 6.02 | 647 | 0 |
| New H | 6.90 | 551 | 0 |

## Ten rejoin at once

The cut lasts 20 s unless stated. The ten members' calls wait, and are sent after the heal: 380,000 instructions after 120 s. The targets are 0.8 s and 1.5 times the p99.

| Build | Worst rejoin, s | p99 of the first 2 s | In the cut | In the 3 s after it | View changes |
|---|---|---|---|---|---|
| a4ee3aa | 0.76 | 120 | 293 | 191 | 0 |
| New A | 0.56 | 126 | 254 | 278 | 0 |
| a4ee3aa | 0.54 | 162 | 409 | 311 | 0 |
| New G | 0.71 | 145 | 459 | 335 | 0 |
| a4ee3aa, 120 s | 0.90 | 113 | 174 | 257 | 0 |
| New G, 120 s | 2.16 | 121 | 176 | 329 | 0 |

After 120 s, nine of the ten replicas of G needed at most 0.75 s. The tenth had installed its snapshot 0.4 s after it began to fetch; its further delay was not diagnosed. In that run of a4ee3aa, one cut-off
generator gave up on one call after 30 s.

## Links of 120 / 60 Mbit/s

Two followers are cut off for 20 s, killed 8 s after the heal, and started with empty disks. The targets are 2 / 4 s.

| Build | Rejoin after the cut, s | Behind 3 to 8 s after it, % | Rejoin from an empty disk, s | p99 in the 3 s after the cut | View changes |
|---|---|---|---|---|---|
| a4ee3aa | 0.57 / 0.94 | ≤30 / ≤30 | 1.31 / 1.28 | 124 | 0 |
| New A | 0.65 / **over 7.8** | 100 / 100 | 1.06 / 1.42 | 152 | 0 |
| a4ee3aa | 0.54 / 2.09 | ≤30 / ≤30 | 1.25 / 2.13 | 222 | 0 |
| New C | 0.70 / 1.78 | 93 / 87 | 1.37 / 2.71 | 148 | 0 |
| a4ee3aa | 0.70 / 1.82 | ≤30 / ≤30 | 1.32 / 1.56 | 100 | 0 |
| New F | 0.72 / 2.02 | 98 / 100 | 1.43 / 3.43 | 106 | 0 |
| a4ee3aa | 0.62 / 1.55 | ≤30 / ≤30 | 1.50 / 1.49 | 147 | 0 |
| New G | 0.67 / 2.09 | 100 / 96 | 1.53 / 2.19 | 119 | 0 |
| New H | 0.81 / 2.56 | ≤30 / ≤30 | 1.49 / 3.86 | 204 | 0 |
| a4ee3aa | 0.73 / 1.51 | ≤30 / ≤30 | 1.42 / 1.67 | 131 | 0 |
| New I | 0.77 / 1.92 | ≤30 / ≤30 | 1.57 / 2.89 | 221 | 0 |
| New I | 0.73 / 1.97 | ≤30 / ≤30 | 1.61 / 2.97 | 141 | 0 |

The rejoin time alone hid a defect: these replicas met the rule once and then fell behind again, in C by 3 s within 4 s. Their replicas
received only 29 to 50 and 25 to 35 Mbit/s meanwhile in G, against 69 to 97 and 48 to 57 in a4ee3aa. The probable cause is their gateways, which read skipped blocks for the incoming index.
With that removed in H, all three runs here and both at unequal sites kept up; none of the seven earlier ones had.

## Slow and silent leaders

The leader's link drops to 20 Mbit/s for 8 s. The target is a wait of 400 ms. In D and G the leader did not hand over, and was replaced at the deadline of 750 ms.

| Build | Longest wait, ms | p99 from 3 s later | View changes |
|---|---|---|---|
| a4ee3aa | 851 | 118 | 1 |
| New A | 755 | 126 | 1 |
| a4ee3aa | 1129 | 111 | 1 |
| New D | 984 | 126 | 1 |
| a4ee3aa | 900 | 113 | 1 |
| New G | 979 | 118 | 1 |

Three leaders in turn are paused for 2 s. The target is a gap of 0.3 s.

| Build | Commit gaps, s | Worst rejoin, s | View changes |
|---|---|---|---|
| a4ee3aa | 0.33, 0.31, 0.32 | 0.57 | 3 |
| New A | 0.32, 0.32, 0.31 | 0.49 | 3 |
| a4ee3aa | 0.32, 0.35, 0.34 | 0.67 | 3 |
| New B | 0.30, 0.32, 0.33 | 0.55 | 3 |
| a4ee3aa | 0.33, 0.31, 0.34 | 0.62 | 3 |
| New G | 0.29, 0.33, 0.33 | 0.46 | 3 |

## A voter that every quorum needs

Ten replicas are down, and 37,000 instructions/s are offered. The targets are a wait of 1 s and at most one view change.

**Lossy:** the voter loses 10% of the packets that it sends, for 20 s.

| Build | p50 / p99 before | p50 / p99 / longest with loss | View changes |
|---|---|---|---|
| a4ee3aa | 113 / 167 | 130 / 290 / 369 | 0 |
| New A | 131 / 205 | 212 / 622 / 980 | 0 |
| a4ee3aa | 103 / 186 | 115 / 228 / 319 | 1 |
| New C | 127 / 269 | 212 / 614 / 1037 | 0 |
| a4ee3aa | 88 / 124 | 117 / 180 / 228 | 0 |
| New G | 122 / 206 | 148 / 500 / 775 | 0 |

**Congested:** for 20 s the voter shares 100 Mbit/s with four TCP connections that send without limit in both directions. Less than the offered load commits, so waits grow
for as long as the congestion lasts.

| Build | Instructions/s | Commit gap, s | Longest wait, s | Thousand/s in the next 4 s | View changes |
|---|---|---|---|---|---|
| a4ee3aa | 4,700 | 4.27 | 23 | 49 | 7 |
| New A † | 5,400 | 2.96 | 23 | 28 | 0 |
| a4ee3aa † | 4,100 | 6.37 | 22 | 49 | 8 |
| New D † | 6,400 | 2.47 | 22 | 40 | 0 |
| a4ee3aa † | 4,900 | 5.34 | 20 | 41 | 8 |
| New G † | 6,700 | 2.33 | 22 | 14 | 0 |

## The peak beside ten Byzantine replicas

After 5 s of the peak from 21 members, the other ten begin `withhold-votes` and `flood-batches`, for 15 s. They should remove at most 40%.

| Build | Thousand/s before | With them | Removed | Commit gap, s | Longest wait, s | View changes |
|---|---|---|---|---|---|---|
| a4ee3aa † | 568 | 31 | 95% | 2.15 | 12.5 | 15 |
| New A | 536 | 278 | 48% | 0.80 | 5.0 | 0 |
| a4ee3aa † | 578 | 39 | 93% | 2.06 | 15.6 | 15 |
| New D | 546 | 298 | 45% | 0.55 | 3.6 | 0 |
| a4ee3aa | 559 | 63 | 89% | 2.50 | 11.4 | 9 |
| New H | 517 | 251 | 51% | 0.93 | 5.6 | 3 |

In the run of H, three correct leaders missed the `deadline`. The longest wait includes the closed loop's queue at the gateway.

## Unequal sites

A second set of machines, of which the three busiest members' have 8 cores. Round trips are in ms.

| Site | Members | Mbit/s | To 2 | To 3 | To 4 | To 5 | To 6 |
|---|---|---|---|---|---|---|---|
| 1 | 0–7 | 2,000 | 15 | 30 | 85 | 200 | 160 |
| 2 | 8–12 | 1,000 | | 28 | 72 | 188 | 170 |
| 3 | 13–17 | 500 | | | 95 | 180 | 180 |
| 4 | 18–22 | 1,000 | | | | 120 | 220 |
| 5 | 23–26 | 100 | | | | | 230 |
| 6 | 27–30 | 300 | | | | | |

**Cuts beside three Byzantine replicas.** Replica 8 runs `sync-storm` and `stall-server`, 14 `withhold-votes` and `withhold-batches`, and 17 `trickle-server` and `false-status`.
Members 23 to 29 are cut off for 25 s. Nine seconds later, 18 to 23 and 30 are cut off for 20 s, so that every quorum needs site 5. Latencies are those of sites 1 to 3.
The target is a rejoin of 2.5 s. The runs with single payments offer only 10,000/s: by arithmetic, the generator's 2,048 connections cannot carry the busiest member's share of 40,000.

| Build | p50 / p99 before | First cut: worst rejoin, s | p99 in the next 5 s | In the second cut: p50 / p99 | Worst rejoin, s | p99 in the next 5 s | View changes |
|---|---|---|---|---|---|---|---|
| a4ee3aa | 207 / 364 | 3.51 | 567 | 658 / 4149 | 2.50 | 1674 | 0 |
| New B | 197 / 396 | 4.39 | 444 | 1084 / 4047 | 5.16 | 1398 | 0 |
| a4ee3aa | 211 / 332 | 3.64 | 524 | 475 / 2666 | 2.67 | 891 | 0 |
| New C | 204 / 328 | 3.73 | 492 | 1306 / 2499 | 3.57 | 1761 | 0 |
| a4ee3aa | 204 / 428 | 4.04 | 458 | 483 / 2228 | 3.20 | 893 | 0 |
| New E | 188 / 261 | 4.10 | 459 | 1138 / 4035 | 3.48 | 1366 | 0 |
| New J | 203 / 273 | 3.66 | 554 | 467 / 1761 | 3.12 | 994 | 0 |
| New J | 198 / 264 | 3.92 | 342 | 551 / 1278 | 3.01 | 610 | 0 |
| a4ee3aa, single | 210 / 272 | 3.31 | 284 | 466 / 3047 | 2.38 | 940 | 0 |
| New D, single | 212 / 321 | 3.03 | 322 | 569 / 1359 | 3.36 | 687 | 0 |

At K=100, site 5 stayed behind in B, C and E for most of the time from its first rejoin to the end, 38 s later. In a4ee3aa it kept up, and so it did in J,
which ran on a third set of machines with 4 cores each, without alternation.

**Ten near replicas withhold votes.** They are members 3 to 12, which leaves 27,000 instructions/s. The 15 s begin 3 s after the onset.

| Build | p50 / p99 before | p50 / p99 / longest with them | View changes |
|---|---|---|---|
| a4ee3aa | 200 / 412 | 449 / 775 / 1415 | 0 |
| New B | 201 / 441 | 454 / 1048 / 1404 | 0 |
| a4ee3aa | 202 / 488 | 433 / 671 / 786 | 0 |
| New C | 201 / 487 | 440 / 762 / 986 | 0 |
| a4ee3aa | 203 / 435 | 428 / 912 / 1171 | 0 |
| New D | 200 / 397 | 452 / 918 / 1181 | 0 |
