# How certificates reach replicas

With broadcast votes, every replica forms each certificate one hop before the leader's copy arrives. Those copies were
2.5 of the leader's 4.3 payment streams; [dissemination.md](dissemination.md) has the table.

The receiver decides: it says in its status that it forms certificates, unless one from a peer has beaten its own tally in
the last second. Omitting them always made a lone block wait for the status exchange when a vote was lost, over 200 ms at
40 ms round trips. So the leader omits them only while later blocks are in flight.

On a fast network votes go to the leader alone, and it sends every certificate, as [vote-routing.md](vote-routing.md) found best.

## Relays above 64 voters

At 301 replicas votes go to the leader, whose certificates allowed four blocks a second. It now sends each to one voter in every
group of √n, which checks and forwards it. If no commit follows in time, it sends every copy itself for 60 base timeouts.

| `BenchmarkLargeCluster`: 301 simulated replicas, 1 Gbit/s | Busiest uplink, in payment streams | p50 / p99, ms |
|---|---|---|
| From the leader | 15.5 | 256 / 378 |
| Through relays (chosen) | 6.8 | 152 / 197 |

On 100 real machines the leader's control traffic was 11 MB/s for 10 blocks a second, against 33 MB/s for 4 on 446c0b1.
