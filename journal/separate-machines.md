# Separate machines

**Problem.** Every default had been tuned on one machine, where a round trip is free. On 31 machines with 20 ms
round trips and 1 Gbit/s, no run broke agreement or lost a request, but the peak was 298,000 instructions/s with
the links a third full and the replicas using 0.7 of 4 cores. A raw TCP mesh on the same machines filled the links, so the limit was ours.
Hardware and final figures are in [first-release-distributed.md](first-release-distributed.md). Figures here are single runs of 6 to 15 s, and
identical runs differ by up to 20% at the peak.

All adaptations hang on one measurement, the base round trip of `journal/vote-routing.md`. Below 2 ms none applies.

## The peak was limited by windows

Throughput is at most the weight allowed in flight per commit latency, and that latency had grown fourfold.

| Change, K=100 | Instructions/s |
|---|---|
| Start, 43 sessions | 298,000 |
| Start, larger client windows, and a base timeout of 1 s / lanes of 8 MB / both | 472,000 / 510,000 / 373,000 |
| Start, but 124 sessions and lanes of 1 MB | 382,000 |
| Lanes three times as large, overdue age plus three round trips | 491,000 |
| That, without pacing | 583,000 |
| Pacing capped at twice the interval, more weight in flight | 540,000 |
| That, with depth 32 and no pacing / also no eager proposals / instead lanes four times larger again | 517,000 / 607,000 / 629,000 |
| That, with a base timeout of 1.5 s | 637,000 |
| **Chosen:** the capped pacing, the backlog quota scaled too, and later resends | 622,000, 663,000, 744,000 |

I guessed in turn at pacing, the pipeline depth and eager proposals. The slow runs shared about 15,000
refusals at the origins, and the fastest had a few hundred. An origin cut its quota to a quarter when a batch was a
quarter of a timeout old, which on this network is little more than a normal commit. A longer timeout hid that,
but would have tripled the commit gap after a paused leader, so I scaled the rule instead.

The price is memory: up to 643 MB at the peak, against about 340 before. The windows therefore grow at most fourfold.

## Fewer blocks were faster

With broadcast votes, blocks every 10 ms instead of 5 cut p50 / p99 from 91 / 109 to 79 / 93 ms. The log was busy 72%
of the time and then 37%, so votes waited less for an fsync in progress. With one instruction a request, batches
every 10 ms and no pacing cut p50 from 130 to 109 ms. Both intervals now follow the round trip.

## Repair paid a round trip for each step

- **Headers.** A trace of a resumed replica showed one header request after another, each for one block: it had
  the certificates but not the proposals, and each certificate began a gap of its own. At 100 blocks a second and
  50 round trips, that never ends while proposals are missed. Neighboring gaps now share a request
  (`TestCertifiedBlocksWithoutHeadersAreFetchedTogether`).
- **Backfill.** One 512 KiB response at a time restored 605 s of history in 297 s. Responses now grow with the round
  trip, and 45 s took 11 s, rejoin included (`TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork`).
- **Wrong guess: hedging.** The same trace was full of duplicate requests on a saturated link. For 8 s of replay, the
  default took 1.4 to 1.5 s; hedging 300 ms later took 1.3 to 1.5 s; also limiting the requests to 16, 8 or 4 took 1.5 to 2.1,
  1.4 to 1.6 and 1.6 to 2.6 s. Nothing was gained, so the fetcher is unchanged.

## Certificates fill the leader's link

At 100 replicas the leader sent 60 MB/s. At 301 it sent 63 MB/s for only 8 nearly empty blocks a second, and the default
21 would have needed 160.

| Option | Verdict |
|---|---|
| Aggregate signatures | By arithmetic 70 times fewer bytes at 301, but 4 times the CPU at 31, and a new wire format. Not built |
| Relay certificates through a tree | Another hop, and faulty relays delay their subtrees. Not built |
| Broadcast votes and send no certificates | Needs all replicas to agree on the routing. Not built |
| **Block interval of n² × 2.5 µs** | Chosen. No change up to 64 replicas. At 100, p50 / p99 fell from 148 / 188 to 130 / 157 ms; 301 gives 344 / 500 |

## Still open

- A replica restarted at the peak did not catch up until the load ended, and needed 6.9 s at 400,000/s. Origins
  have since been made to leave headroom (`journal/protocol-design.md`), with which one run at a sustained peak rejoined in 6.5 s
  (two snapshots, then 2 s of replay). Ten rejoiners at the peak have not been tried.
- With one instruction a request, latency and peak miss their targets while the machines are 70 to 85% busy. The leader
  checks every signature; its followers check two thirds.
