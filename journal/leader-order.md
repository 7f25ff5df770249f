# A fixed leader order, a shuffled one, or demotion

**Problem.** The leader of view v is voter v mod n. Ten Byzantine voters with adjacent IDs lead one after the other, and a payment then waits 3.9 s. Another order must not be open
to grinding, and a rejoiner must still verify a NEW-VIEW without the chain.

**Chosen: the fixed order.** The bound is about the worst case, and neither alternative lowers that.

- A shuffle cuts the wait behind adjacent IDs from 3.9 to 1.6 s, raises it behind scattered ones from 1.0 to 1.9 s, and raises the worst case to 4.5 s in the measured cluster.
- Demotion is never slower here, and cuts the wait in the second round from 3.8 to 0.12 s. But a correct leader keeps its view, so a second round takes 31 view changes. In the first
  round it changes nothing. It is the one to add if view changes become frequent, for example with a scheduled rotation.

## The prototypes

Both are in commit 9dc8c1e, which 2056fe3 reverts. Each has about 45 lines. Seeds 1 to 3,000 pass with unchanged checkers, half with each order, and 660 of them demote a leader.

**Shuffled.** Each round of n views has its own permutation of the voters, seeded by the cluster ID and the round. No block, signature or epoch number enters the seed, so a leader has nothing to grind, and
the committee alone names the leader of any view. A member that chooses its key last could grind the cluster ID once, at genesis, for the first rounds.

**Demoting.** The leader of each view stays fixed, so a NEW-VIEW is verified as before. Each voter remembers the last f leaders that it heard but that failed their views. For their next three turns it skips
their views with its cumulative SUSPECT, as it skips unreachable ones. The list is local and volatile: it needs no agreement, and a restart clears it.

Not built:

| Option | Why |
|---|---|
| A seed from a block hash or a timeout certificate | The leader chooses the block, and any replica the signers |
| A reputation in the committed state | A rejoiner needs the chain, and nothing need commit during a run of faulty leaders |
| A threshold signature as a secret seed | It is the only one that defeats a chosen placement, but needs a second key and a key generation in each epoch |

## Results

`go test ./internal/testing/simulation -run none -bench 'LeaderOrder|ShuffledRuns' -benchtime 1x`, at that commit. All times are simulated, with round trips of 20 ms. The load is open loop and
Poisson: 400 requests of 700 bytes a second, 30% from one origin. Each correct leader hands over after 0.5 s, for two rounds. A faulty leader sends heartbeats and commits its first, empty block, but no batch.

The f faulty leaders have every third ID (**scattered**) or adjacent IDs (**consecutive**), which is the worst case of the fixed and the demoting order. **Worst** is the longest run that a search found in the two shuffled rounds.

Latency runs from submission until f+1 correct replicas have executed the request, and the gap is the longest time between two such executions. Times are in ms. Received is MB/s, and signatures, checks
and syncs are per second, for an average replica. These costs follow the time in which blocks commit; neither order adds a message kind.

### 16 replicas, f = 5

The median of three seeds, with the worst in parentheses.

| Faulty leaders | Order | p50 | p99 | Round 1: highest | Round 1: gap | Round 2: highest | Round 2: gap | Received | Signatures | Checks | Syncs | Longest run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| none | fixed | 61 (61) | 106 (107) | 181 (182) | 92 (92) | 113 (116) | 56 (58) | 1.04 | 387 | 4074 | 292 | 0 |
| none | shuffled | 61 (61) | 106 (107) | 180 (182) | 92 (92) | 112 (113) | 56 (58) | 1.03 | 388 | 4076 | 293 | 0 |
| none | demoting | 61 (61) | 106 (107) | 181 (182) | 92 (92) | 113 (116) | 56 (58) | 1.04 | 387 | 4074 | 292 | 0 |
| scattered | fixed | 66 (66) | 904 (906) | 987 (989) | 916 (918) | 926 (927) | 826 (828) | 0.82 | 236 | 2580 | 166 | 1 |
| scattered | shuffled | 68 (69) | 1411 (1416) | 1554 (1577) | 1470 (1484) | 1247 (1569) | 1158 (1473) | 0.91 | 252 | 2769 | 182 | 3 |
| scattered | demoting | 62 (62) | 898 (902) | 987 (989) | 916 (918) | 119 (122) | 63 (64) | 0.88 | 292 | 3090 | 210 | 1 |
| consecutive | fixed | 64 (64) | 2167 (2185) | 2276 (2279) | 2206 (2206) | 2218 (2220) | 2125 (2128) | 0.94 | 293 | 3051 | 213 | 5 |
| consecutive | shuffled | 71 (97) | 1163 (1190) | 1251 (1263) | 1156 (1166) | 1248 (1275) | 1156 (1176) | 0.90 | 240 | 2624 | 174 | 2 |
| consecutive | demoting | 63 (63) | 2121 (2151) | 2276 (2279) | 2206 (2206) | 118 (123) | 61 (64) | 0.97 | 335 | 3462 | 246 | 5 |
| worst | shuffled | 67 (70) | 2378 (2383) | 2529 (2540) | 2436 (2438) | 1232 (1684) | 1132 (1586) | 0.94 | 266 | 2844 | 191 | 6 |

### 31 replicas, f = 10

One seed.

| Faulty leaders | Order | p50 | p99 | Round 1: highest | Round 1: gap | Round 2: highest | Round 2: gap | Received | Signatures | Checks | Syncs | Longest run |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| scattered | fixed | 75 | 905 | 992 | 916 | 934 | 848 | 1.12 | 161 | 3075 | 110 | 1 |
| scattered | shuffled | 73 | 1648 | 1905 | 1806 | 1573 | 1477 | 1.31 | 182 | 3434 | 126 | 4 |
| scattered | demoting | 66 | 897 | 992 | 916 | 129 | 67 | 1.19 | 200 | 3715 | 141 | 1 |
| consecutive | fixed | 67 | 3697 | 3881 | 3805 | 3827 | 3726 | 1.33 | 211 | 3848 | 149 | 10 |
| consecutive | shuffled | 71 | 1400 | 1576 | 1166 | 1574 | 1477 | 1.33 | 182 | 3490 | 128 | 3 |
| consecutive | demoting | 65 | 3624 | 3881 | 3805 | 122 | 59 | 1.31 | 236 | 4301 | 169 | 10 |
| worst | shuffled | 69 | 4160 | 4469 | 4376 | 1259 | 1176 | 1.34 | 181 | 3448 | 128 | 12 |

## Wrong guess: that a shuffle cannot be worse

It is better on average. For one set of ten faulty voters among 31, over 100,000 rounds, a correct leader is followed by this many faulty ones:

| Run | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
|---|---|---|---|---|---|---|---|---|---|---|
| Count | 1,400,857 | 481,900 | 155,001 | 45,850 | 12,431 | 3,114 | 698 | 129 | 18 | 2 |

But the order is public, and a voter can lead at the end of one round and again at the start of the next. That breaks the rule that a replaced leader gets no new turn before all others. For 256 cluster IDs, the
worst set of ten has this run within the first two rounds:

| Run | 10 | 11 | 12 | 13 | 14 | 15 |
|---|---|---|---|---|---|---|
| Clusters | 29 | 101 | 85 | 33 | 6 | 2 |

Each further faulty leader costs about 0.3 s, so a run of 15 would take about 5.4 s. The limit is 2f.
