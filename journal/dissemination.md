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

## By argument only

- **Striping a session over origins.** Requests of a session execute in order, and lanes commit in any order. One firm has
  one paying session, so most striped requests would be ordered early and sent again.
- **Erasure coding.** It survives faulty relays without a fetch, but each batch takes about 900 messages. To tolerate ten faulty
  relays a shard is 1/19 of a batch, 370 bytes, with about 150 more for its proof and framing: 2.2 streams before any vote.

## Failed

A forwarded batch was first invisible until its origin's signature was checked. Its header often arrived in that
moment, so the replica fetched it and blamed the relay. It can now be found by digest at once.
