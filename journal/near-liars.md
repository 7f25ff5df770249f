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
`TestLeaderIsNotBlamedForTheDistanceOfAVoterThatEveryQuorumNeeds` fails.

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
