# Vote routing

**Problem.** Votes sent to the leader come back as a certificate, so each of the two phases costs two
one-way delays. Broadcast votes cost one, and n times the messages. With 20 ms round trips, leader routing
gave a p50 of 106 ms against a target of 70, and its eight one-way delays alone are 80.

One replica per 4-core machine, 40,000 instructions/s, 100 to a request, one run of 6 to 10 s each. "No
delay" is the test network's own 2 to 4 ms. Each cell is p50 / p99 in ms, then a median replica's cores.

| Replicas | Round trip | Block interval | To the leader | Broadcast |
|---|---|---|---|---|
| 4 | no delay | 0.64 ms | 19 / 31, 0.69 | 17 / 28, 0.77 |
| 4 | 20 ms | 3.3 ms | 87 / 97, 0.68 | 69 / 79, 0.74 |
| 31 | no delay | 5 ms | 48 / 82, 0.61 | 35 / 50, 0.91 |
| 31 | 20 ms | 5 ms | 107 / 148, 0.67 (also 105 / 126) | 91 / 109, 0.89 |
| 31 | 20 ms | 10 ms | 103 / 300, 0.46 | 80 / 93, 0.69 |
| 100 | no delay | 25 ms | 54 / 88, 0.41 | 58 / 87, 0.69 |
| 100 | 20 ms | 16 ms | 148 / 188, 0.53 | 131 / 169, 0.83 |
| 100 | 20 ms | 25 ms | 130 / 157, 0.41 | 115 / 148, 0.66 |

The p99 of 300 ms came with 19 changes of origin; I did not find its cause. The leader's machine in the run
of 48 ms lost 0.4 cores to other tenants, so that row overstates the gain.

At 31 replicas and 20 ms, to the leader against broadcast: with one instruction a request, 137 / 186 against
109 / 161 ms, and a peak of 92,000 against 99,000 to 107,000; with 100, a peak of 606,000 against 622,000 to
744,000. I expected broadcast to lose at the peak. It does not, because blocks are then few and large.

Eager proposals, at 31 replicas, 20 ms and 5 ms blocks, save the one-way delay of the acknowledgment:

| | Eager | After acknowledgments |
|---|---|---|
| To the leader | 105 / 126, 107 / 148 | 116 / 138 |
| Broadcast | 91 / 109; 85 / 102 without pacing | 99 / 115 |

## Options

1. **Always broadcast.** On one machine all replicas share the cores, so the extra 0.3 cores each are 9 of 32.
2. **A setting.** Every wide-area deployment would be 20 ms slower until someone read about it.
3. **Choose by the measured round trip.** That estimate rises with load. A busy machine would look distant,
   start to broadcast, and become busier. Not built.
4. **Choose by each peer's lowest sample. Chosen.** Queueing only ever adds to a sample, so the lowest measures
   distance. The quorum-th fastest peer decides, so f liars can move it only within the correct peers' range.

The threshold is 100 µs per replica, and at least 2 ms: broadcast won at about 3 ms with 4 and 31 replicas, tied
there with 100, and won at 20 ms with 100. For 301 it is 30 ms, which is extrapolated.

Each replica decides alone. The leader receives every vote and broadcasts every certificate under both routings,
so any mix commits as fast as leader routing at worst. `TestAnyMixOfVoteRoutingsCommits` and
`TestQueueingDoesNotTurnOnVoteBroadcast` cover the two properties. With 31 replicas saturating one machine, only the
leader received votes.

**Known cost.** The lowest sample is never forgotten, so a route that becomes longer for good is noticed only at
the next restart. And under broadcast the leader's certificates are redundant, yet they are most of its traffic.
