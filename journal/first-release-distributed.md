# The first release on separate machines

This is the record of commit 446c0b1. [docs/performance.md](../docs/performance.md) has the current figures.

| Measure, 31 replicas unless stated | Measured | Target | |
|---|---|---|---|
| Rejoin of 10 replicas after a 10-minute cut | 1.2 s | 2 s | Met |
| p50 / p99 at 40,000/s, K=100 | 72 / 94 ms in three sites; 80 / 93–107 ms all apart | 70 / 100 ms | p50 missed |
| p50 / p99 at 40,000/s, K=1 | 106–114 / 156–227 ms | 70 / 100 ms | Missed |
| Peak, K=100 | 622,000–744,000/s | 800,000/s | Missed |
| Peak, K=1 | 99,000–107,000/s | 120,000/s | Missed |
| 100 replicas at 40,000/s | p99 148 ms, rejoin 1.6 s | 250 ms, 3 s | Met |
| 301 replicas at 40,000/s, three to a machine | p99 500 ms, rejoin 3.3 s | 1 s, 10 s | Met |
| 1,000 machines, 30,039 client connections | 40,000/s through a leader failure, p99 166 ms | 40,000/s, 10,000 connections | Met |

## Method

Each replica has a virtual machine with 4 AMD EPYC cores, 16 GiB of memory, an ext4 disk on which a
synced log write takes 2 to 4 ms, and a link capped at 1 Gbit/s. Round trips are 20 ms, added by an
emulator. **All apart** means between any two machines, clients included. **Three sites** means
between three groups of machines, with about 3 ms inside a group. Figures are all apart unless stated.

The network runs through user-space tunnels with 60,000-byte packets. They and the rest of the system
take 1.0 to 1.5 of each machine's 4 cores under load, which a real network card would not. Processor
speed differs between machines by up to a factor of 2.

The load is `viewsync bench` on 2 to 15 further machines (969 in the largest run): 3 million accounts, Zipf exponent 1.1, K
instructions per signed request, default settings with TLS, signature checks and fsync. Latency counts
from each request's due time. `bench` checked every answer, and none was wrong or missing in any run.
Runs marked ✓ also passed `viewsync-chaos check`, which compares all logs and client histories; it
does not time rejoins or look for commits without a quorum.

Rejoin is timed by one observer that polls every replica each 20 ms (40 ms at 100 replicas, 100 ms at
301). It counts from the last probe before the replica answers again until it is in the highest view,
votes, and has executed what was committed 250 ms earlier.

The figures are from commit `3c045eb` and its recent ancestors, except for [the tail during
faults](#tail-latency-during-faults), which is from `88f4e95`. With one client machine and no cap on the
links, that commit had p50 / p99 of 75 / 86 and 75 / 87 ms at K=100, 170 / 353 and 107 / 136 ms at K=1, and a
peak of 778,000/s over 8 s.

## Latency and peak

Every run is listed. Latency runs last 8 to 10 s and peak runs 10 to 15 s, start-up included.

| Load | Run 1 ✓ | Run 2 | Run 3 |
|---|---|---|---|
| 40,000/s, K=100: p50 / p99 ms | 80 / 93 | 80 / 107 | 79 / 98 |
| 40,000/s, K=1 | 109 / 161 | 114 / 163 | 110 / 156 |
| 40,000/s, K=100, three sites | 73 / 95 | 71 / 94 ✓ | 72 / 94 ✓ |
| 40,000/s, K=1, three sites | 109 / 227 | 108 / 214 ✓ | 106 / 183 ✓ |
| Peak, K=100, instructions/s | 622,000 | 663,000 | 744,000 |
| Peak, K=1 | 107,000 | 99,000 | 99,000 |

The peaks use `--rate 0 --clients 124 --window-size 400000`; their p99 is 570 to 710 ms.

With 150 ms round trips and 1% loss each way, 60 s at 40,000/s gave p50 599 ms and p99 845 ms, and no
view change ✓. The timeout adapted to 1.8 s.

| Miss | Measured bottleneck |
|---|---|
| p50, K=100 | Six one-way delays are 60 ms, and an idle cluster answers in 70 ms. Load adds 10 ms, half of it the wait for the next block |
| Latency, K=1 | Waiting for a core: machines are 70 to 78% busy, half of that outside the replica. Signature checks are the largest part of the replica's share |
| Peak, K=100 | The busiest origin sends 95 to 107 MB/s of its link's 125, the median one 67 to 77. A block waits for its slowest batch. Machines are up to 77% busy |
| Peak, K=1 | The leader checks every client signature, and its machine is 85% busy |

At the K=100 peak, the largest replica used 344 to 643 MB of memory. At 40,000/s it used under 400 MB.

## Faults

All at 40,000/s and K=100 unless stated, and all ✓. Rows marked † ran with votes sent to the leader
and without the other adaptations to long round trips, and were not repeated.

| Fault | Result |
|---|---|
| 10 replicas cut off for 605 s, across 6 view changes † | Rejoin: median 1.0 s, worst 1.2 s |
| 10 replicas cut off for 45 s | Rejoin: median 1.3 s, worst 1.4 s. History complete after 11 s |
| 10 replicas cut off for 14 to 22 s, three times † | Worst rejoin 1.2, 1.6 and 1.6 s |
| Split 9-12-10 for 8 s | No commit; one view and a commit 0.2 s after the heal |
| Power loss on all machines, unsynced writes dropped | All 31 rejoined within 1.2 s of starting; nothing saved was lost |
| Machine destroyed and replaced | Rejoin 3.3 s, fetching the whole state over an uncapped link |
| Leader killed and its disk emptied, three sites | Commit gap 0.15 s; rejoin 1.4 s, fetching only changed chunks |
| Leader's disk capped at 20 operations/s for 12 s | p99 stayed under 110 ms for 11 s, then one view change with a gap of 0.7 s |
| Full disk † | The replica stopped with `no space left on device`; rejoin 1.5 s after a restart with free space |
| Clocks one hour ahead on 10 machines and behind on 10, leader killed † | No effect: one view change, rejoin 1.4 s |
| 10 minutes of random faults † | 46 faults: power loss, pause, packet loss, leader killed or paused, 8 to 14 replicas killed. Worst rejoin 2.7 s; longest gap with a quorum 0.7 s |
| Leader killed at 400,000/s | Commit gap 0.39 s; rejoin 6.9 s |
| Leader killed at the peak, 603,000/s over 36 s (one run, answers checked by `bench` only) | Longest gap at a client 0.45 s; rejoin 6.5 s after a 6 s outage, timed on the replica's machine |

A rejoiner needs spare bandwidth and CPU. Origins lower their rate for one
under heavy load. The row for 400,000/s was measured without that rule.

## Tail latency during faults

On [one machine](first-release-performance.md), rejoiners and liars use the cores and the disk of the correct replicas. Here they have their
own. The links have no added delay and no cap, so round trips are about 3 ms. The load is 40,000/s at K=100 from one
machine; the reference is the 3 s before the fault. The target is 1.5 times the reference.

| Ten replicas | p99 / reference, ms | Worst rejoin, s |
|---|---|---|
| Restart after 12 s; the next 2.5 s | 51 / 43; **45 / 27**; 48 / 46 | 1.35; 1.43; 1.54 |
| Resume after 12 s; the next 1.5 s | 62 / 55; 48 / 33; 41 / 52 | 0.74; 0.65; 0.57 |
| Send false votes and mutated messages | 51 / 48 | |
| Flood their lanes with empty batches | 60 / 40 | |
| Sign conflicting batches | 43 / 34 | |
| Send their batches to a few replicas | 30 / 30 | |
| Announce false views | **48 / 29** | |
| Flood fetch requests | 41 / 31 | |

Liars are measured for 5 s, beginning 3 s after they start. Each rejoiner is timed on its own machine, against its peers'
claims. Two further runs of each, whose latencies were not kept, had a worst rejoin of 2.10 and 1.63 s after a restart, and
0.74 and 0.68 s after a pause.

## 1,000 machines

31 replicas and 969 client machines, most with 1 core, each with one session connected to every replica
(`--clients 969 --separate-connections`). One run of 45 s at 40,000/s; the leader was killed after 20 s and
restarted 8 s later.

| Measure | Result |
|---|---|
| Client connections | 30,039 |
| Saved | All 1,797,900 instructions that the 968 recorded clients offered; none wrong |
| p50 / p99 / maximum | 84 / 166 / 276 ms |
| Rejoin of the old leader | 1.2 s |
| Cores of a median replica; largest memory | 0.75; 329 MB |

One client machine was lost with its history. The checker reported that client's 21 requests as
unrequested, and nothing else; it passed with that member in `--unrecorded-members`.

## Growth with cluster size

At 40,000/s and K=100. The 301 replicas share 100 machines and their links. The larger sizes have one
run without faults and one with the leader killed and restarted, both ✓.

| Replicas | 4 | 31 | 100 | 301 |
|---|---|---|---|---|
| p50 / p99, ms | 69 / 79 | 80 / 93–107 | 115 / 148 | 344 / 500 |
| p99 of the run with a leader failure, ms | | | 144 | 743 |
| Commit gap at that failure, s | | | 0.25 | 0.99 |
| Rejoin after the restart, s | | | 1.6 | 3.3 |
| Blocks/s | 262 | 102 | 39 | 4.8 |
| Votes go to | all | all | all | the leader |
| Cores of a median replica | 0.74 | 0.69 | 0.66 | 0.26 |
| Sent by a median replica / the leader, MB/s | 3.5 / 3.8 | 5.0 / 14 | 5.1 / 44 | 4.2 / 48 |
| Largest memory, MB | 250 | 386 | 482 | 545 |

What an average replica receives and verifies, counted in the simulator by
`go test ./internal/testing/simulation -run '^$' -bench Traffic -benchtime 1x`. A block holds one request; a
view change includes the first block of the view. Where two values are given, the second is with
broadcast votes.

| Replicas | | Messages | Kilobytes | Signature checks |
|---|---|---|---|---|
| 31 | Idle second | 300 | 60 | 0 |
| | Block | 6 or 64 | 3.4 or 10 | 45 |
| | View change | 36 or 92 | 11 or 18 | 125 |
| 100 | Idle second | 495 | 99 | 0 |
| | Block | 6 or 202 | 9.5 or 32 | 137 |
| | View change | 105 or 299 | 34 or 57 | 401 |
| 301 | Idle second | 500 | 100 | 0 |
| | Block | 6 or 604 | 27 or 97 | 405 |
| | View change | 306 or 902 | 102 or 171 | 1,205 |

Certificates dominate: the leader sends two to every replica for each block, so its traffic grows with
the square of the size, and the default block interval grows to match. This comparison with aggregate
signatures is arithmetic on measured unit costs (Ed25519 in a batch 16 µs; BLS12-381 0.2 ms to sign
and 1.3 ms to verify). No aggregate scheme is implemented.

| Per block | 31 | 100 | 301 | 1,000 |
|---|---|---|---|---|
| Leader sends, Ed25519 lists | 86 KB | 0.9 MB | 8 MB | 88 MB |
| Leader sends, BLS | 9 KB | 32 KB | 0.1 MB | 0.6 MB |
| Follower's CPU, Ed25519 lists | 0.7 ms | 2.2 ms | 6.4 ms | 21 ms |
| Follower's CPU, BLS | 3 ms | 3 ms | 3 ms | 3 ms |

**Estimate for 1,000 replicas, not run.** A full block holds about 25,000 instructions and costs the
leader about 100 MB, or 0.8 s of a 1 Gbit/s link. Expect at most 30,000 instructions/s, and a p99 of 3
to 5 s. 40,000/s would need a faster link or aggregate signatures.

## Sizing

Per replica, for 31 replicas whose clients are spread evenly over the origins. Cores and network are
measured; disk is the payload times one day.

| Load | Cores, follower / leader | Network each way, follower / leader | Disk a day |
|---|---|---|---|
| 40,000/s, K=100 | 0.7 / 0.8 | 40 / 110 Mbit/s | 0.37 TB |
| 400,000/s, K=100 | 1.2 / 1.3 | 340 / 480 Mbit/s | 3.7 TB |
| 700,000/s, K=100 | 1.3 / 1.4 | 560 / 760 Mbit/s | 6.4 TB |
| 40,000/s, K=1 | 1.4 / 1.6 | 75 / 175 Mbit/s | 0.7 TB |
| 100,000/s, K=1 | 1.9 / 2.2 | 160 / 240 Mbit/s | 1.7 TB |

- Any replica may lead. Provide twice the leader's cores, and 1 GB of memory for 3 million accounts.
- Provide three times the follower's bandwidth, so that a rejoiner can catch up. It fetches up to 60 MB
  at 40,000/s, which takes 0.5 s at 1 Gbit/s and 5 s at 100 Mbit/s.
- An origin sends its clients' requests to n−1 peers. A member that submits 10,000/s through one
  replica of 31 needs 250 Mbit/s there.

## Running a distributed test

Create the cluster on one machine. Copy `cluster/replica-I` to host I, and `cluster` to each client.

```sh
viewsync init --dir cluster --replicas 31 --account-count 3000000 --hosts "$HOSTS"
viewsync replica --dir cluster/replica-$I                           # on host I
viewsync bench --dir cluster --rate 40000 --duration 60s --shard $J/6 --start-at $UNIX_SECONDS \
    --result result-$J.json --history shard-$J.history              # on client J of 6
viewsync bench merge --json result-*.json                           # after collecting the results
```

Stop the replicas, reduce each record where it is, and collect the digests beside a log with no missing
blocks and the highest last block. Checking 26 million instructions took about two minutes.

```sh
viewsync-chaos digest --dir cluster/replica-$I > replica-$I.json    # on host I
viewsync-chaos digest shard-$J.history > client-$J.json             # on client J
viewsync-chaos check --dir cluster/replica-0 replica-*.json client-*.json
```

A shard opens one connection to every replica for each member that it sends as. With 301 replicas and
a limit of 20,000 open files, 3 shards were too few and 15 were enough. See also [bench](../docs/internals/bench.md) and
[fault testing](../docs/internals/testing.md#runs-on-separate-machines).
