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

## One site with 31 replicas

`go test ./internal/testing/simulation -run '^$' -bench CertificateRouting -benchtime 1x`. Cells are the busiest uplink in payment streams, and p50 / p99 in ms.

| Certificates | Block interval | Unlimited links | 105 Mbit/s of payload |
|---|---|---|---|
| From the leader (default) | 5 ms | 7.6; 10 / 14 | 4.4; 100 / 189 |
| From the leader | 25 ms | 2.1; 19 / 31 | 2.2; 48 / 110 |
| Through relays | 5 ms | 2.4; 11 / 16 | 2.3; 43 / 82 |
| Through relays | 10 ms | 1.8; 13 / 19 | 1.6; 43 / 103 |

Only the last row meets the limit of two streams. It is a setting, `certificate_group_size = 6` with `block_interval = "10ms"`, because a relay that
stops delays commits until the leader falls back, and no fault scenario has run with it. Turning relays on while more than f lanes are late
was tried and dropped: on thin links that condition did not hold. Congestion can also pass for failed relays; with 22 replicas on 70 Mbit/s the leader fell back within 2 s.
[congestion-collapse.md](congestion-collapse.md) has the larger cause of latency on such links.
