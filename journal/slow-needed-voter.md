# A slow voter that every quorum needs

**Problem.** With ten of 31 voters away, payments took 183 to 619 ms at the median while the machines were half idle, and with 33 of 100 they took 4 to 7 s.
The slowest machine had 50 to 60% steal time, but its own delays explained only a part of that.

## Method

- **Simulator.** `go test ./internal/testing/simulation -run XXX -bench SlowNeededVoter -benchtime 1x`. Each message takes time on its machine, and machines stall at random.
  A *slow* voter stalls for half of the time and keeps up. A *saturated* one needs all the time that it is left. One seed each; the latencies leave out the hop of the replies.
- **31 machines,** 20 ms apart, with 40,000 single payments a second. A build with switches changed its variant every 6 s within one run, so that all variants met the same hosts.
  Each variant ran two or three times, and its last 4.5 s count. It also logged when each replica got each proposal and each quorum. For the *stalled* voter, real-time processes took all four cores
  of one machine for 55% of the time, in stalls of 2 to 15 ms. The hosts added up to 40% steal time on other machines.
- **One machine.** `scenarios/slow-voter-in-every-quorum.toml` stops and continues one of seven running replicas.

All cells are p50 / p99 in ms.

## Where the time went

1. **The slow voter was a relay.** A relay had to answer about as fast as a quorum. With f away, the quorum rank is the slowest voter, so everybody passed.
2. **Lanes were awaited.** With f away, one report of a late batch sufficed, and the period quadrupled each time. One overdue batch of the leader's own made it await every lane for 10 s,
   and the kill itself often causes one. An awaited batch passes the slow voter once more, and the leader received 1,500 to 3,200 acknowledgments a second.
3. **The interval was capped at 20 ms.** A saturated voter got 50 blocks a second however long its queue grew. The cap did not matter beside a voter that kept up.
4. **The voter's log.** Each phase waits for the rest of the running sync and then for its own.

## Steps in the simulator

| 31 voters, ten killed | 1 slow | 3 slow | 1 saturated | 3 saturated |
|---|---|---|---|---|
| Before | 117 / 165 | 147 / 200 | 261 / 522 | 383 / 915 |
| Relays no slower than the median | 119 / 168 | 146 / 197 | 216 / 307 | 308 / 423 |
| And an interval of half the mean commit time beyond twice the distance (chosen) | 119 / 185 | 143 / 193 | 147 / 220 | 181 / 250 |
| In its place, a third of the lowest of four commit times | 117 / 159 | 144 / 191 | 169 / 233 | 189 / 270 |
| In its place, no cap on the old rule | 122 / 181 | 157 / 228 | 147 / 217 | 178 / 252 |
| In its place, a fixed 30 ms | 118 / 166 | 147 / 199 | 150 / 209 | 193 / 266 |
| In its place, a fixed 45 ms | 124 / 181 | 155 / 215 | 148 / 213 | 182 / 248 |

Once no slow voter relayed, the simulator awaited no lane, so I took the second cause for solved. The real machines showed that it was the largest.

| 100 voters, 33 killed | 5 slow | 1 saturated |
|---|---|---|
| Before | 185 / 257 | 2,658 / 5,809 |
| The relays and the interval above | 186 / 260 | 749 / 4,267 |
| And a cap of T/4, with the shorter awaits and the earlier check of PREPAREs | 182 / 249 | 603 / 1,466 |
| And the whole commit time in place of half (chosen) | 191 / 282 | 269 / 414 |
| A fixed 125 ms | | 267 / 457 |

## Steps on 31 machines

| Ten killed | No stalled voter | One stalled voter |
|---|---|---|
| Before | 1,226 / 5,747\*; 105 / 144 | 190 / 354; 231 / 411 |
| Relays no slower than the median | 486 / 1,709\*; 111 / 933\* | 226 / 854; 229 / 438 |
| And the longer interval | 146 / 294; 160 / 655\* | 216 / 342; 227 / 383 |
| And no lane is awaited | 111 / 157; 109 / 147 | 166 / 282; 176 / 309 |
| The same with a fixed 13 ms | 124 / 181; 129 / 172 | |
| The same with a fixed 35 ms | 109 / 153; 112 / 452 | 159 / 291; 166 / 297 |
| The same with a fixed 60 ms | | 176 / 311; 167 / 278 |

Awaits outlast the variant that starts them, so the first three rows do not separate their steps. The longer interval cut the two phases of votes beside the stalled voter from 128–164 ms to 99–118.

\* **The emulated network delayed single pairs of machines by 50 to 200 ms,** for up to 20 s, mostly after the machines had just started. In the blocks that I read, every replica still voted within 30 ms of getting the proposal.
I suspected packet loss and BBR. A later run with the same pattern showed spurious retransmissions, windows of about 20 packets and pacing above 150 Mbit/s. With ten away, any one of 420 directions then delays everybody.

**Awaits are now shorter, not gone.** Absent voters count only beside a voter that has kept reporting for T, and a congested leader awaits for eight times as long as it was congested.
Without the second rule, `TestNeededSlowLinkLimitsTheClusterToAboutItsRate` did not drain its backlog in time. With both, that test saves 1,168 KB/s on average over twelve runs, against 1,209 before.
A shorter first period for f+1 real reports was not built: faulty origins could then withhold a batch eight times as often.

## Batches that miss their proposal

From its seal, a batch took 33 to 45 ms until its origin saw the proposal, where two hops take 20. A small batch left with the PREPARE, reached the leader just after a proposal, and waited for the next.

A batch now leaves with the PREPARE only if that costs at most half an interval, and the interval that aligns the votes may reach 30 ms in place of 20. The two go together: at 26 ms, every batch that left with the PREPARE missed.

| 31 machines | Before | Both changes | Both, and a margin that follows the misses |
|---|---|---|---|
| Ten killed | 96 / 205; 94 / 194; 90 / 123 | 96 / 164; 99 / 161; 91 / 127 | 93 / 149; 96 / 139; 101 / 232 |
| The median firm's time from seal to proposal | 34, 35, 33 | 26, 26, 24 | 25, 26, 26 |
| Its mean latency | 107, 103, 96 | 101, 100, 90 | 93, 96, 104 |
| Cores of the median replica | 0.74, 0.77, 0.77 | 0.77, 0.69, 0.74 | 0.77, 0.72, 0.70 |

So small firms gain about 5 ms, and the median of all payments nothing, because the busiest firms never shared a write. In the simulator it costs 13% more writes unless a voter is slow, and then saves 17%.
**The adaptive margin has shown no gain,** here or in an earlier comparison. It settled at 1 to 3 ms, and at up to 14 ms in a run with slow hosts and a delayed network. It was removed.

## Result

This build includes the other changes of its day, such as the shorter syncs and the clients that stay with their origin. Runs alternated, and each cell lists its three periods of 4.5 s.

| 31 machines, ten killed, one stalled | v0.5.0 | Now | Highest steal time, v0.5.0 / now |
|---|---|---|---|
| First pair | 183 / 360; 210 / 395; 212 / 365 | 115 / 225; 123 / 263; 116 / 188 | 43% / 27% |
| Second pair | 136 / 231; 145 / 305; 165 / 283 | 114 / 177; 116 / 169; 122 / 192 | 32% / 28% |
| Third pair | 165 / 284; 160 / 259; 145 / 279 | 118 / 181; 116 / 178; 109 / 163 | 32% / 10% |

The median replica took 0.59 to 0.65 cores in place of 0.74 to 0.78. The three seconds after the kill, which include a view change, still had a p99 of 280 to 615 ms, against 566 to 1,247.

On one machine, with ten replicas, three killed, 10,000 payments a second and one voter under a cgroup quota of 0.15 cores:

| Period of the quota | v0.5.0 | Now |
|---|---|---|
| 100 ms | 204 / 510; 183 / 401 | 126 / 289; 154 / 500 |
| 20 ms | 274 / 823; 367 / 1,114 | 145 / 422; 233 / 1,106 |

## Tried without a gain

| Change | Result |
|---|---|
| A COMMIT for every block, not only for the highest certificate | Up to half of the blocks get no quorum of COMMITs, but they commit with the last block of their burst. Simulator, three saturated: 252 / 364 became 262 / 391 |
| The leader sends all certificates while no voter is spare | They beat a follower's own tally for about 1% more blocks. Stalled voter: 164 / 287 and 143 / 225, against 148 / 238 and 141 / 215 |
| A COMMIT never waits for the next PREPARE | 173 / 263 and 178 / 305, between variants with 159 to 194 while the steal time drifted |
| Clients submit 2 ms earlier | No fault: 101 / 155 and 104 / 159, against 98 / 162 and 102 / 154 |

The subsets of verifiers and the credit needed no change. Absent verifiers add no work, and origins refused requests only after the causes above had delayed a batch by 400 ms.

## What stands in the way

- **The slow machine's own delay, twice.** Beside the stalled voter the two phases of votes take 49 to 67 ms, against about 40 with ten away and no such voter, and 30 without a fault. A longer interval lowers that no further.
- **A slow leader stays.** One with 15% steal time added about 10 ms to every payment. A replica counts as degraded only 100 ms beyond the others, and never while f are away.
- **A correct lane can stay awaited for half a minute.** While the network delayed single pairs of machines, f+1 voters really lacked relayed batches, and the backoff of the busiest lanes grew. Without a fault, the busiest firm then
  waited 111 to 119 ms at the median, and 83 to 89 once that had ended. The leader cannot tell a stalled relay from an origin that withholds its batches.
