# One clock, and one write a tick

**Problem.** At 31 replicas a follower spent 0.06 cores on 40,000 payments a second and about 0.8 on messages. In each block
interval it wrote a PREPARE, a COMMIT and a batch to each of 30 peers, at three unrelated moments, and synced its log twice.
A payment passed four timers in series, with accidental phases: the gateway's, the session's, the origin's and the leader's.

**Roofline.** A replica must get one PREPARE from each peer for each block, so the floor is one write to each peer a block, plus
the statuses: 2,250 writes a second at 65 blocks. It needs one signed request from each firm a block: 2,000 a second. The
latency floor is five hops, two syncs and half an interval.

## Method

`go test ./internal/testing/simulation -run XXX -bench SinglePayments -benchtime 1x` runs the production node and session in the simulator:
31 replicas, 40,000 single payments a second with Zipf shares, hops of 10 to 11 ms, syncs of 2.5 to 5 ms. It counts everything that one event
sends to one peer as a write. CPU time is free there, so it shows what a design costs in latency and not what it gains by relieving
the cores. Its latencies leave out the hop of the replies.

## Steps

| Step | Writes a second and replica | Of which with votes | Signed requests a second | p50 / p99, ms |
|---|---|---|---|---|
| Before | 9,635 | 5,967 | 11,804 | 62.7 / 72.2 |
| The interval is one hop and one sync, a COMMIT waits for the next PREPARE, and every batch leaves with the PREPARE | 2,725 | 2,116 | 11,800 | 69.1 / 79.4 |
| Only small batches of busy origins leave with the PREPARE, the others just in time | 3,439 | 2,216 | 11,798 | 65.6 / 77.2 |
| The origin tells its clients when to send | 3,176 | 2,195 | 2,247 | 67.3 / 79.4 |

**The interval.** A follower's COMMIT falls due one hop and one sync after its PREPARE. The leader measures the time to its prepare
certificate and subtracts one hop. That makes 15.5 ms in place of 10, which costs 2.7 ms of mean wait. The COMMIT then waits about 1 ms.

**Wrong guess: every batch should leave with the PREPARE.** Such a batch reaches the leader one sync and a little more before the next
proposal, and waits there for 6 ms. The busiest firms, with two thirds of the payments, send through relays, so they saved no write by it.

**The leader announces its interval** in a message of its own. A follower could have taken the gaps between proposals for it. But under a light
load those gaps are the clients' pauses, and origins that wait for them would keep the clock slow by themselves.

**The session's own pacing is gone.** It grew with the queueing time, and for dense streams. The origin now answers each Submit with the time of its
next batch, counted from the Submit's arrival, so the distance between the two cancels out.

**On one machine** votes go to the leader alone, and the cost is that of the batches. The queueing time alone had set the interval, so
the cores had to be saturated before it grew. Each origin in a block now adds 0.25 ms. With hops of 0.1 ms, that took the writes from 6,180 to 3,069 a second.

**A test found** that a leader which repeats its announcement could hold back a COMMIT for ever. The wait now has a deadline from its start.
