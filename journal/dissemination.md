# Direct, striped, relayed or erasure-coded batches

## Problem

An origin sent its lane n−1 times. The firm with 29% of the traffic needed nine times the payment stream.

## Measurements

`go test ./internal/testing/simulation -run '^$' -bench Dissemination -benchtime 1x`: 31 simulated replicas, 20 ms round
trips, clients 20 ms away, 400 requests of 7 KB a second, 32% of them through one origin. Message bytes, without TLS and TCP.

| Batches | Certificates | Busiest uplink, in payment streams | p50 / p99, ms |
|---|---|---|---|
| Direct | To all | 10.0 | 72 / 83 |
| Direct | Where needed | 10.2 | 72 / 82 |
| Relayed | To all | 4.3, the leader | 72 / 82 |
| Relayed | Where needed | 1.6 | 72 / 82 |

A relay was expected to cost a hop. It does not, if the leader gets its own copy: the others need the batch only when
the proposal arrives.

## On separate machines

One run each on 31 machines of 4 cores, with 20 ms round trips. The prototypes are in commit 61bc301. Both give every voter a
part of each relayed batch to forward: one of 30 stripes, or one of 30 Reed-Solomon shards of which 20 suffice.

| Batches | 40,000/s: p50 / p99, ms | Busiest uplink, Mbit/s | Bytes received per instruction | Peak, thousand/s |
|---|---|---|---|---|
| Direct | 90 / 109 | 237 | 116 | 746 |
| Relayed (chosen) | 88 / 122 | 49 | 118 | 667 |
| Striped | 108 / 178 | 242 | 121 | 570 |
| Erasure-coded | 100 / 128 | 68 | 169 | 516 |

At the peak, 124 sessions load the origins evenly. A striped batch waits for the slowest of 30 forwarders; voters fetched
batches, and the busiest origin fell back to direct copies.

## By argument only

- **Striping a session over origins.** Requests of a session execute in order, and lanes commit in any order. One firm has
  one paying session, so most striped requests would be ordered early and sent again.

## Failed

A forwarded batch was first invisible until its origin's signature was checked. Its header often arrived in that
moment, so the replica fetched it and blamed the relay. It can now be found by digest at once.

Voters first waited half a round trip for a batch that trails its proposal. That suits equal distances, but if origin, leader and voter share a
site, the detour is a whole round trip. At five real sites there were 50 to 90 fetches a second without any fault, and the leader awaited
acknowledgments. In the simulator that put the busiest uplink back at 10.5 streams. With a whole round trip it is 2.0, and the
real sites fetch 3 to 11 times a second. There, relays do cost latency: a simulated p50 of 57 ms against 52 direct.
