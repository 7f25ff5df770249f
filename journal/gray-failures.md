# Gray failures

## Problem

One slow disk among 27 healthy replicas held p99 at 2 to 4 s, and a leader whose disk hung was never replaced, since
proposing needs no write. When every quorum needed the slow disk, there were seven view changes in 8 s.

## Choice

Peers cannot tell a slow replica from a lying one, and a rule by which they demote it is a weapon for liars. So the
replica judges itself, against the rank of a quorum that does not include it. Without such a quorum it is needed, and
stays. A degraded replica refuses requests, which moves its own firm's sessions at once, and hands over the lead.

For the needed disk, in a simulated cluster of seven with writes of 0.4 to 0.9 s and two flapping replicas:

| Change | Effect |
|---|---|
| The quorum's write delay counts only peers that are reachable now, and decays instead of dropping | Not measured alone |
| An expired deadline restarts once if no quorum was voting | Not measured alone |
| Both, with four write delays in a deadline | A false SUSPECT for an overdue batch within 15 s |
| Six, since each pair of writes waits for one in progress | No view change in 40 s |

## Wrong guesses

- Late reports were first counted at all times. A replica that was cut off returned with a SUSPECT.
- The duration of a degradation first included the decay of the write delay. A leader then handed over half a second
  after its disk had recovered, in 1 of 5,000 seeds.

## On real processes

The simulator hid two faults. Seven replicas on one heavily shared machine, so latencies are noisy:

| Scenario | Before | Cause | After that change alone |
|---|---|---|---|
| `disk-slow-in-every-quorum` | 4 view changes, 300/s, gap 6.9 s | A finished write was compared with a delay that still included it, read from the clock a moment later, so it never counted. The simulator's clock stands still within an event | No view change, 2,190/s, gap 0.9 s |
| `link-lossy-leader`: p99 with the leader's / the busiest firm's link | 226 / 262 ms against 25 | The lowest of four round trips shows no loss | With retransmission counts: 61 / 48 ms against 110; 24 / 16 against 13 |

`disk-slow-leader` had a p99 of 115 ms against 34 before, and 214 against 58 after at a load average near 200, which says nothing.
Spikes of the round trip were rejected as a sign of loss, by argument: one stall of the process causes them towards every peer.

## At five sites

31 machines of 4 cores, each with its firm's load: 40,000/s through the gateways, 20 payments a call. A slow disk adds 450 ms to
each sync. A bad link has 50 Mbit/s and 3% loss. Windows begin 1 s after the onset. One firm with 13% of the load is 80 ms away and sets the usual p99.
Build A has none of the changes, B has the two above, and C also [waits longer for relays](dissemination.md) and drops silent peers from the rise of the round trip.

| Build | p99, ms: no fault | Leader's disk | Busiest firm's disk | Leader's link | Busiest firm's link | Ten near voters paused | Needed disk: views passed, saved/s |
|---|---|---|---|---|---|---|---|
| A | 198 | 212 | 227 | | | 509, a view change | 0, 9,060 |
| 446c0b1 | 175 | 951 | 209 | | | 760, a view change | 8, 760 |
| B † | 205 | 210 | 206 | 290 | 1,055 | 500, a view change | 0, 9,560 |
| 446c0b1 † | 206 | 930 | 185 | 1,375 | 5,052 | 291 | 7, 570 |
| C | 203 | 203 | 214 | 201 | 223 | 353 | 0, 10,540 |
| 446c0b1 | 188 | 932 | 218 | 359 | 4,084 | 321 | 8, 900 |
| D, below | 194 | 199 | 205 | 204 | 197 | 365 | 0, 9,620 |

† Only incoming packets were lost: TCP does not count a packet that its own firewall refuses. B saw no loss, so statuses now carry
the loss towards their receiver. That addition has a unit test, and no run with incoming loss alone.

With ten near voters paused, every quorum needs the distant site. The needed disk allows the leader's least weight in flight per
commit, by arithmetic. Raising that with the write delay was not tried, since it would lengthen the writes of a disk that lacks bandwidth.

Four replicas that resume during 400,000/s, p99 before / after in ms: A 240 / 341, B 277 / 354, 446c0b1 231 / 2,056, D 243 / 326, 446c0b1 215 / 1,307.

## Ten liars at five sites

Clients connect directly, K=100. The liars send false votes and views and withhold batches; in the last column they also flood their lanes.

| The ten most distant | p99, ms: no fault | Paused | Rejoining | Lying | Peak/s | With liars | With the flood |
|---|---|---|---|---|---|---|---|
| 446c0b1 | 108 | 129 | 121 | 263 | 725,000 | 481,000 | 91,000 |
| C | 93 | 109 | 139 | 359 | 806,000 | 486,000 | 169,000 |
| D, below | 102 | 132 | 119 | 304 | 851,000 | 593,000 | 132,000 |

**Ten liars at the near sites.** [near-liars.md](near-liars.md) has the cause and the fix. The first guess: they answer statuses, so the quorum's round trip seems to be 25 ms while every
certificate needs the site at 90 ms. One correct voter's overdue deadline then expires, ten false SUSPECTs make it a view change, and the backlog
makes the next view fail too. At 40,000/s, with false votes and views only:

| Build | p50 | View reached |
|---|---|---|
| A | 0.18 s | 1 after 5 s |
| B | 8.3 s | 8 after 5 s |
| 446c0b1 | 2.0 s | 7 after 5 s |
| C, twice | 0.2 s; 6.0 s, with payments unanswered | 8; 31 after 15 s |
| D, twice | 0.5 s, with refusals; 0.8 s | 11; 8 after 15 s |

The peak of A, B and 446c0b1 with all four behaviors there was 32,000 to 37,000/s. D is C with quarantined peers left out of the round trip for a minute.
Its runs lie within those of C, and it cannot help against liars that only withhold votes, so it was not kept. Ranking only the peers whose
votes arrive would cover those, but lets a faulty leader lengthen its own timeout.
