# Liars at the near sites

## Problem

At [five sites](gray-failures.md#ten-liars-at-five-sites), ten near liars with `sync-storm` and `false-votes` caused up to 30 view
changes in 15 s. Every certificate then needs all 21 correct voters, two of them 90 ms away, and the liars' standing SUSPECTs turn
one expired deadline into a view change.

## Wrong guess

The liars answer statuses, so the quorum's round trip seems to be 26 ms. That was the presumed cause. In the simulator, liars that
only withhold votes have the same effect on the estimate, and gave a p50 / p99 of 153 / 200 ms with no view change.

The cause was fetches. A block waits for its slowest correct voter, and that voter lacked a batch in most blocks:

1. A voter quarantined a liar for an invalid vote, and so dropped the batches that it sent or relayed. The leader proposed them.
2. A distant voter derived its wait before a fetch from its own round trip, and its threshold for load from its own longer timeout. It
   waited 490 ms, while the others' deadline was 700 ms from the batch.
3. Each origin found each faulty relay by losing a batch through it: about 200 stalls.

## Changes

31 simulated replicas with the five sites' delays, 400 requests of 12 KB a second, one seed. Cells are p50 / p99 in ms, 3 to 6 s after the
onset, and the views passed by then. Rows are cumulative. Without liars the latency is 62 / 105 ms.

| Change | False votes | No votes, half-sent batches | No votes, false relays |
|---|---|---|---|
| None; load from correct origins only | 646 / 1,074, 6 views | | |
| An invalid vote does not quarantine batches; a relay that missed a voter is used last; grace periods | 153 / 228, 0 | 268 / 1,131, 3 | 152 / 523, 0 |
| The wait before a fetch follows the leader's round trip | 151 / 220, 0 | 157 / 313, 0 | 152 / 301, 0 |
| The [changes for thin links](congestion-collapse.md), with which more origins use relays | | 347 / 434, 0 | 224 / 416, 0 |
| Statuses list failed relays | | 153 / 196, 0 | 153 / 193, 0 |

Using a failed relay last changed little by itself: with 1.2 KB requests, half-sent batches went from 251 / 636 to 230 / 565 ms, and false
relays stayed the same. Grace periods were not measured alone at this size; without them,
`TestLeaderIsNotSuspectedForTheDistanceOfAVoterThatEveryQuorumNeeds` fails.

## Timeouts that liars cannot shorten

| Estimate | Why not |
|---|---|
| The quorum rank without quarantined peers | Liars that withhold votes are never quarantined |
| The rank among peers whose votes arrive | A faulty leader lengthens its own timeout |
| The longest round trip | One liar lengthens the timeout of each of f faulty leaders |
| **The longest base round trip, capped at half a timeout, for two views between successful ones** | Chosen; it adds 0.5 s to the bound on the commit gap |

The waits for a silent leader and for a first proposal need no commit and are unchanged. The price: a faulty leader with an accomplice
that claims to be distant can delay commits by 250 ms more before it counts as throttling. One false report makes a correct relay
take its turn last, so liars that report every relay restore the earlier cost of finding the faulty ones.

## On 31 machines

Five sites, 4 cores each, clients connected directly, K=100, latencies of the correct firms. Build A lacks the ranks of relays by quarantine and
by other origins' reports; B has them, and a rule against bursts that was then removed. 446c0b1 was not run again. No answer was wrong.

| Ten near liars, 15 s at 40,000/s | p50 / p99 before, ms | With liars | View changes |
|---|---|---|---|
| A | 77 / 122 | 182 / 258 | 1: the leader was a liar and suspected itself |
| B | 74 / 194 | 181 / 348 | 0 |

| Ten distant liars that also withhold batches | p50 / p99 before, ms | With liars | Fetches in those 5 s | Peak, thousand/s | With liars | With the flood |
|---|---|---|---|---|---|---|
| A | 71 / 175 | 94 / 337 | 117 | 785 | 480 | 190 |
| B | 73 / 144 | 142 / 273 | 11 | 760 | 545 | 180 |
| B | 77 / 196 | 99 / 237 | 0 | 885 | 560 | 220 |

The first run of B had two view changes for a silent leader in its last 2 s, after the flooded load, and 16 generators had not finished
when it was stopped. That was not diagnosed.

A follower's profile is nearly the same with and without the liars, so they cost waiting and not CPU time. The top item was relays that dropped
batches: each loss stalls every block, because all correct voters are needed. Ranking the relays removed those fetches, and the loss of the peak
went from 39% to 28 and 37%. The rest was not isolated. The slowest of 21 machines sets the pace, and 21 lanes carry the load of 31 firms, with
ten times the refusals. Under the flood, voters fetch 35 MB/s.

## Lane abuse on one machine

`frame-leader` also drops the batches that it should relay, which 446c0b1 never asked of it. At the onset, votes wait 100 to 250 ms for such
batches and for the liars' own, and the leader's 1 MiB in flight then commits less than is offered. Checks of the liars' empty batches take 40% of a follower's time.

| `liars-lane-abuse`, one run each | p50 without a fault, ms | View changes |
|---|---|---|
| Before any change here | 23 | 0 |
| With the first row of changes | 23 | 0 |
| With the first two, once the machine had become slower | 54 | 5 |
| With the changes for thin links, and no check of relayed batches that are held | 47; 46 | 5; 7 |
| A backlog of over 64 batches is checked on demand | 50 | 3 |
| The leader stops proposing a burst early; removed, since it starved a lane of small batches | 49 | 4 |
| With that rule, a grace period for a leader that keeps committing | 54; 44 | 4; 2 |
| Ranks of relays, with and without that rule | 48; 45 | 3; 4 |

So the scenario still fails on a machine at half its speed. It was not run on an idle one.
