# Proposing at once or after acknowledgments

**Problem.** Waiting until a quorum holds a batch costs one message delay and 30 messages per batch.
Proposing at once lets an origin that sends a batch only to the leader make every follower fetch it there.

Both are built. `propose_eagerly = false` waits for every lane.

| 31 replicas, one machine, standard load, fixed intervals, one run each | p50, ms | Cores |
|---|---|---|
| After a quorum of acknowledgments (busy host) | 28.7 | 21.3 |
| At once | 17.9 | 18.9 |

Acknowledgments were 76,000 of the 485,000 messages in an 8 s run.

**Chosen: at once, with a fallback per lane.** When f+1 replicas have fetched an origin's batches within one
timeout, the leader lists the lane in its status and waits for its acknowledgments for 60 timeouts. Liars
alone cannot trigger that, and a false positive costs one message delay. The fallback also fired for 7 to 35
lanes in peak runs, where it acts as back-pressure on congested origins.

Rejected: delaying such a lane until it is overdue. One slow correct replica and f liars could then add
125 ms to a correct member's requests.

Neither design stops an origin that sends to f+1 correct replicas while f liars acknowledge: the other f must
fetch. That costs them a few milliseconds on the affected blocks.

## With ten lying origins

31 replicas at standard load on a machine with other work, one run each. Cells are p50 / p99 in ms over all
requests, of which about a third began at a lying origin; the run's own quiet phase is in brackets.

| Origins | At once | After acknowledgments |
|---|---|---|
| Withhold every batch | 20 / 68 (18 / 35) | 27 / 76 (26 / 49) |
| Send to 1 to 11 correct replicas | 32 / 224 (23 / 35) | 40 / 231 (22 / 32) |
| Sign three batches per position | 52 / 81 (28 / 44) | 44 / 70 (20 / 31) |

Waiting buys nothing here. A half-sent batch is never acknowledged by a quorum, so both designs propose it
when it is overdue, and that wait is the p99. Acknowledgments name positions, not digests, so they do not
reveal conflicting batches. The default stays.

On a quiet machine the default, with adaptive pacing, had a p50 of 20.6, 16.3 and 16.2 ms at standard load on 20.4, 18.8 and
18.6 cores. Waiting for acknowledgments was not run again there.
