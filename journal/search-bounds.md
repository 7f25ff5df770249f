# Searching against requirements instead of formulas

Hours of [schedule search](schedule-search.md) passed on a4ee3aa, which had the timing faults C1 to C5 and B6. The search could not
announce an address, flood or change a link, it watched one client, and its bounds were a copy of the product's formulas: each epoch
change during a gap raised the bound by what that change cost. Simulated times below are exact; CPU times are from a shared, busy machine.

## Options

| Option | Result |
|---|---|
| Bounds computed from the product's constants and marks | They excuse whatever the product does. Deleted |
| The commit gap as the only wait | A censored member is invisible while others are saved. Each request is now timed from its admission |
| Fixed bounds, each measured only while its premise holds | Chosen. The 30 s for degraded clusters and the 10 s and 1 s for refusals are choices of this search |
| Keep the highest value as the parent | Schedules grew, since more samples have a higher maximum. With a tenth more value required for twice the cost, lighter default loads, and one decoding of a Byzantine batch for all receivers, a schedule of 7 replicas fell from 0.69 to 0.35 worker-seconds. The three were not timed apart; the decoding was a tenth of a profile |

## What it finds on the old timing rules

No schedule was supplied. The searches below were narrowed only by their flags. All but the last ran on main before the timing rules were
replaced, and the last on a4ee3aa. Each value in the second table is a replay on a4ee3aa with this search added. With several
workers a seed does not reproduce a search exactly, and the flood generator changed before the last one; a schedule does reproduce.

| Search | Flags | Schedules | CPU minutes, with minimizing |
|---|---|---|---|
| 1 | `--size 7 --seed 1` | 3,016 | 22 |
| 2 | `--size 13 --seed 1 --objectives payment-wait` | 1,537 | 25 |
| 3 | `--size 7 --seed 2 --objectives rejoin-time,p99-ratio,view-changes` | 2,601 | 21 |
| 4 | `--size 7 --seed 4 --faults links,floods --objectives p99-ratio` | 908 | 8 |

| Fault | Search; first run above the bound | Minimized schedule | Value | Without the fault |
|---|---|---|---|---|
| C1 | 2; 76 | Four leaders ignore batches and announce every 110 ms | A wait of 9.29 s | 3.11 s without announcements |
| C2 | 3; 787 | Announcements while a replica 90 ms away needs a transfer, which it chooses 16 times | A rejoin of 4.59 s | 0.69 s without announcements |
| C3 | 2; 898 | Four leaders ignore batches and order 896 no-ops a second | A wait of 5.56 s | 3.14 s without no-ops |
| C4 | 4; 467 | One peer asks a leader with an uplink of 2 Mbit/s for history 77 times a second | 5.65 times the p99 | |
| C5 | 3; 334 | Every link has 12 Mbit/s down and loses 10% | 30 view changes, a wait of 42 s | |
| B6 | 1; 145 | One replica's round trips grow by 70 ms | It refuses requests, while `active`, for all 30 s that were measured | |

Two Byzantine replicas of 7 reached only 4.8 s in search 1, so C1 and C3 need 13 replicas. No search ran at 31.

```sh
go run ./cmd/viewsync-simulate replay '{"seed":814677,"size":13,"first_liar":1,"liar_count":4,"rejoiner_offset":5,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":2665,"event":"restart","request_count":25,"own_change_interval_ms":110}],"rules":[{"first_phase":0,"last_phase":0,"action":"ignore","kinds":"class:batch"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":630030,"size":7,"first_liar":5,"liar_count":2,"rejoiner_offset":1,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":3009,"outage":"isolated","request_count":10,"payment_count":10,"no_op_rate":619},{"duration_ms":2158,"request_count":10,"payment_count":100,"no_op_rate":69,"own_change_interval_ms":3}],"rules":[{"first_phase":1,"last_phase":1,"action":"withhold-epochs"}],"links":[{"first_phase":0,"last_phase":1,"replicas":"rejoiners","extra_delay_ms":35}]}'
go run ./cmd/viewsync-simulate replay '{"seed":3183,"size":13,"first_liar":1,"liar_count":4,"rejoiner_offset":8,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":407,"request_count":25,"no_op_rate":896}],"rules":[{"first_phase":0,"last_phase":0,"action":"ignore","kinds":"class:batch"}]}'
go run ./cmd/viewsync-simulate replay '{"seed":770476,"size":7,"first_liar":2,"liar_count":1,"rejoiner_offset":5,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"state_chunk_size":1024,"incremental_snapshots":true,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":4807,"request_count":100,"payment_count":50},{"duration_ms":1205,"request_count":50}],"rules":[{"first_phase":0,"last_phase":1,"action":"flood","kinds":"history_request","peers":"leader","delay_ms":13}],"links":[{"first_phase":0,"last_phase":1,"replicas":"leader","uplink_mbit":2}]}'
go run ./cmd/viewsync-simulate replay '{"seed":457930,"size":7,"first_liar":1,"liar_count":0,"rejoiner_offset":1,"rejoiner_count":2,"checkpoint_blocks":8,"state_chunk_count":256,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":774,"payment_count":200},{"duration_ms":2657,"request_count":25,"payment_count":50}],"rules":[],"links":[{"first_phase":0,"last_phase":1,"replicas":"all","downlink_mbit":12,"loss_percent":10}]}'
go run ./cmd/viewsync-simulate replay '{"seed":215702,"size":7,"first_liar":2,"liar_count":2,"rejoiner_offset":0,"rejoiner_count":2,"checkpoint_blocks":4096,"state_chunk_count":8,"incremental_snapshots":true,"link_delay_ms":10,"phases":[{"duration_ms":1071,"request_count":1,"payment_count":200}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"others","offset":4,"count":1,"extra_delay_ms":35}]}'
```

## Wrong measurements

| Reported | Cause | Change |
|---|---|---|
| Rejoins of 34 s on a downlink of 5 Mbit/s | No-ops of 8 Mbit/s left no spare rate, but only the bytes that reached the rejoiner counted as live | What the others receive counts too |
| A gap of 60 s on downlinks of 2 Mbit/s beside a flood | A flood may take 10 Mbit/s, and a filled link is outside the fault model | A replica does not count while Byzantine traffic takes half of its downlink |
| 4.6 and 8.4 times the p99 on unlimited links | Probably the flooder's quarantine, which removes a leader, voter or relay; not traced | A control in which the flooder withholds its votes still gave 4.4. Only floods of valid downloads are compared now |
| 5.3 times the p99 in a phase of 203 ms | Too few blocks for a percentile | Phases of at least 1 s |

## First results on the new timing rules

Replays on adf9f87. C1 takes 1.89 s, C2 0.63 s and C3 1.9 s, and B6 has no refusal. C4 still has 6.04 times the p99 and C5 has 10 view changes.
A search of 641 schedules at 7 replicas also found the following, none of which was traced.

| Schedule | Value |
|---|---|
| A heal after 9 s in which two Byzantine replicas ignored batches beside an absent voter | A wait of 6.53 s; within the bound on later builds |
| Every link loses 10%, under a light load | 10 view changes |
| One replica's round trips grow by 156 ms | 9 s of refusals while `active`. The status had `refusal_reason`, which the monitor did not read |
| No-ops of 3.9 Mbit/s while a replica with a downlink of 4 Mbit/s rejoins. The estimate of the spare rate may be at fault | A rejoin of 25.8 s |

```sh
go run ./cmd/viewsync-simulate replay '{"seed":3183,"size":7,"first_liar":0,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":364,"outage":"paused","event":"rotate-keys","request_count":1,"payment_count":200,"no_op_rate":197,"own_change_interval_ms":1676},{"duration_ms":4639,"outage":"stopped","request_count":1,"payment_count":10,"no_op_rate":334},{"duration_ms":3782,"outage":"stopped","request_count":1,"no_op_rate":1654,"own_change_interval_ms":106},{"duration_ms":4569,"event":"prune","request_count":25}],"rules":[{"first_phase":0,"last_phase":3,"action":"ignore","kinds":"class:batch"},{"first_phase":0,"last_phase":3,"action":"withhold","kinds":"class:batch","peers":"leader"},{"first_phase":0,"last_phase":3,"action":"withhold","kinds":"class:control","peers":"leader"},{"first_phase":0,"last_phase":3,"action":"flood","kinds":"timeout_certificate","peers":"rejoiners","delay_ms":23},{"first_phase":0,"last_phase":3,"action":"ignore","kinds":"batch"}],"links":[{"first_phase":0,"last_phase":2,"replicas":"others","offset":6,"count":1,"uplink_mbit":99}]}'
go run ./cmd/viewsync-simulate replay '{"seed":578808,"size":7,"first_liar":2,"liar_count":0,"rejoiner_offset":3,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"state_chunk_size":1024,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":17184,"request_count":100}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"all","loss_percent":10}]}'
go run ./cmd/viewsync-simulate replay '{"seed":3183,"size":7,"first_liar":1,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"phases":[{"duration_ms":5756,"request_count":25}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"others","offset":3,"count":1,"extra_delay_ms":78}]}'
go run ./cmd/viewsync-simulate replay '{"seed":340966,"size":7,"first_liar":6,"liar_count":2,"rejoiner_offset":0,"rejoiner_count":1,"checkpoint_blocks":8,"state_chunk_count":8,"link_delay_ms":10,"relays":true,"payment_size":1000,"phases":[{"duration_ms":644,"outage":"only-liars","request_count":1,"payment_count":10,"no_op_rate":1545,"own_change_interval_ms":121},{"duration_ms":7901,"request_count":5,"payment_count":10,"no_op_rate":444}],"rules":[],"links":[{"first_phase":0,"last_phase":1,"replicas":"leader","downlink_mbit":4,"extra_delay_ms":3},{"first_phase":0,"last_phase":1,"replicas":"all","extra_delay_ms":3}]}'
```

## Schedules that still exceed a bound

Each runs with `viewsync-simulate replay`. They give 6.04 times the p99, and 10 and 6 view changes. None has been traced.

```json
{"seed":770476,"size":7,"first_liar":2,"liar_count":1,"rejoiner_offset":5,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"state_chunk_size":1024,"incremental_snapshots":true,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":4807,"request_count":100,"payment_count":50},{"duration_ms":1205,"request_count":50}],"rules":[{"first_phase":0,"last_phase":1,"action":"flood","kinds":"history_request","peers":"leader","delay_ms":13}],"links":[{"first_phase":0,"last_phase":1,"replicas":"leader","uplink_mbit":2}]}
{"seed":457930,"size":7,"first_liar":1,"liar_count":0,"rejoiner_offset":1,"rejoiner_count":2,"checkpoint_blocks":8,"state_chunk_count":256,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":774,"payment_count":200},{"duration_ms":2657,"request_count":25,"payment_count":50}],"rules":[],"links":[{"first_phase":0,"last_phase":1,"replicas":"all","downlink_mbit":12,"loss_percent":10}]}
{"seed":578808,"size":7,"first_liar":2,"liar_count":0,"rejoiner_offset":3,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"state_chunk_size":1024,"link_delay_ms":10,"payment_size":8000,"phases":[{"duration_ms":17184,"request_count":100}],"rules":[],"links":[{"first_phase":0,"last_phase":0,"replicas":"all","loss_percent":10}]}
```

## Searches of 14 minutes on 605c328

Three workers at each size. The values are those before minimization.

| Replicas | Rejoin, s | Degraded rejoin, s | Payment wait, s | Degraded wait, s | View changes |
|---|---|---|---|---|---|
| 4 | 23.3 | 51.6 | 6.25 | 162 | 17 |
| 7 | 29.9 | 20.1 | 6.51 | 42.8 | 5 |
| 31 | Within the bound | 35.9 | Within the bound | 48.2 | 1 |

The wait of 162 s had a silent leader and long, lossy links. Each retransmission stopped the quorum clock and restarted the leader's turn. Stops are now
measured at the clock's speed, and that schedule takes 11.3 s. The others were not traced. Both long rejoins have a downlink of 2 or 4 Mbit/s
and a flood of no-ops, and both payment waits follow an outage. Seed 40289 of that build also fails, with one needless SUSPECT.

```json
{"seed":859109,"size":4,"first_liar":1,"liar_count":1,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"state_chunk_size":1024,"link_delay_ms":10,"phases":[{"duration_ms":673,"outage":"liar-quorum","event":"rotate-keys","request_count":10,"payment_count":20,"no_op_rate":119,"own_change_interval_ms":10},{"duration_ms":2537,"outage":"stopped","request_count":100,"payment_count":400},{"duration_ms":3095,"request_count":25,"payment_count":50,"no_op_rate":345,"own_change_interval_ms":65}],"rules":[{"first_phase":2,"last_phase":2,"action":"replay","kinds":"vote","delay_ms":7270,"percent":55},{"first_phase":0,"last_phase":2,"action":"truncate"}],"links":[{"first_phase":0,"last_phase":2,"replicas":"rejoiners","downlink_mbit":4,"extra_delay_ms":35},{"first_phase":0,"last_phase":1,"replicas":"rejoiners","extra_delay_ms":2}]}
{"seed":174031,"size":4,"first_liar":1,"liar_count":1,"rejoiner_offset":0,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":8,"link_delay_ms":10,"payment_size":1000,"phases":[{"duration_ms":14563,"outage":"only-liars","request_count":100,"no_op_rate":385},{"duration_ms":4203,"request_count":400}],"rules":[{"first_phase":0,"last_phase":1,"action":"withhold","kinds":"request"},{"first_phase":0,"last_phase":1,"action":"ignore","kinds":"batch","peers":"followers"},{"first_phase":0,"last_phase":0,"action":"withhold","kinds":"phase:prepare"}]}
{"seed":3183,"size":7,"first_liar":1,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":256,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":2667,"outage":"stopped","request_count":1},{"duration_ms":4991,"request_count":10,"payment_count":400,"no_op_rate":310,"own_change_interval_ms":381,"rotate_own_keys":true},{"duration_ms":2350,"request_count":400}],"rules":[{"first_phase":0,"last_phase":2,"action":"ignore","kinds":"new_view"}],"links":[{"first_phase":1,"last_phase":2,"replicas":"rejoiners","downlink_mbit":2,"extra_delay_ms":35}]}
{"seed":3183,"size":7,"first_liar":1,"liar_count":2,"rejoiner_offset":2,"rejoiner_count":1,"checkpoint_blocks":32,"state_chunk_count":8,"link_delay_ms":10,"relays":true,"phases":[{"duration_ms":7541,"outage":"isolated","payment_count":100},{"duration_ms":346,"request_count":200}],"rules":[{"first_phase":1,"last_phase":1,"action":"ignore","kinds":"class:batch"},{"first_phase":0,"last_phase":1,"action":"ignore","kinds":"phase:prepare"}]}
{"seed":934996,"size":31,"first_liar":30,"liar_count":10,"rejoiner_offset":8,"rejoiner_count":1,"checkpoint_blocks":4096,"state_chunk_count":256,"state_chunk_size":1024,"incremental_snapshots":true,"link_delay_ms":10,"payment_size":1000,"phases":[{"duration_ms":383,"outage":"stopped","request_count":5,"payment_count":50},{"duration_ms":1073,"request_count":1,"no_op_rate":1996}],"rules":[],"links":[{"first_phase":0,"last_phase":1,"replicas":"rejoiners","downlink_mbit":7,"loss_percent":3,"extra_delay_ms":35}]}
{"seed":747314,"size":31,"first_liar":21,"liar_count":10,"rejoiner_offset":2,"rejoiner_count":10,"checkpoint_blocks":4096,"state_chunk_count":8,"link_delay_ms":10,"payment_size":1000,"phases":[{"duration_ms":3403,"request_count":200,"payment_count":100,"own_change_interval_ms":16}],"rules":[{"first_phase":0,"last_phase":0,"action":"withhold","kinds":"reading","when":"following"},{"first_phase":0,"last_phase":0,"action":"ignore","kinds":"certificate","peers":"others"},{"first_phase":0,"last_phase":0,"action":"replay","kinds":"batch","delay_ms":456,"percent":33}],"links":[{"first_phase":0,"last_phase":0,"replicas":"all","downlink_mbit":6}]}
```
