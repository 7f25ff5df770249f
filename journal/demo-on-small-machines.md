# 31 replica processes on two cores

## Problem

The demo must work on a small machine. The first version only lowered the rate, from 40,000 to 1,800
payments/s on two cores. It passed its checks, but took 86 s, had a median latency of 1.3 s, changed view
twice without cause, and showed rejoin times of up to 21 s. Other programs were using the same cores.

The guess that the cost follows the rate was wrong. With no load at all, the 31 replicas used 141% of the
200% available: 930 heartbeats every 100 ms. And at 1,800 payments/s nearly each of the 18 requests a
second became its own block, whose votes and certificates cost every replica the same as a full one.

## Options

31 replicas pinned to two cores of a busy 32-core machine with raised priority, one run of 4 s each:

| Option | Idle CPU | Rate | p50 / p99 |
|---|---|---|---|
| Default tuning | 141% | 1,800/s | 363 / 646 ms |
| Default tuning, lower rate | 141% | 500/s | 99 / 148 ms |
| Heartbeat 300 ms, timeout 1.5 s, block interval 100 ms, batch interval 50 ms | 70% | 1,800/s | 113 / 183 ms |

The four settings were not measured separately; idle CPU depends only on the heartbeat.

A lower rate alone leaves less than a third of the CPU for ordering, and nine rejoining replicas need it.
Fewer replicas would not show the product. Longer defaults would slow every real deployment, where a
replica has cores of its own. So the demo writes a `settings.toml` that stretches the intervals by one
step for every four replicas on a core, and says that it does.

## Result

Five runs on two cores took 38 to 51 s, with a median latency of 130 to 160 ms before the faults. The
slowest of nine rejoins took 3.2, 3.3, 3.4, 3.6 and 12.0 s. The 12 s run left no logs and did not repeat;
its cause is unknown. In a traced run, paused replicas needed 2 s and restarted ones 3 s, of which the
first second passed before the process wrote its first log line.

That trace also showed a measuring error: all nine replicas were reported at 3.2 s, because a round of
status requests waited for the slowest answer. Rounds now end after 250 ms.
