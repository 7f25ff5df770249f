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

## Real processes on one machine

31 replicas with their gateways on 32 virtual cores, tmpfs, 40,000 payments a second for 7.5 to 9 s. The load generator takes another 3.3 cores, so the machine is
saturated, and its latencies include waits for a core. Each cell lists the runs, as p50 / p99 in ms.

| No delay | Before | One clock |
|---|---|---|
| Single payments | 93 / 793; 58 / 654; 53 / 501 | 55 / 515; 50 / 373; 42 / 521 |
| Cores of all replicas | 20.9; 23.7; 24.7 | 21.6; 22.3; 23.1 |
| 100 payments a call | 27 / 65; 17 / 31; 14 / 20 | 24 / 39; 19 / 28; 17 / 24 |

Those p99 values come from the first two seconds, in which the generator opened its connections. Once it opened them beforehand, single payments had
43 / 211 and 38 / 100, and 42 / 98 and 37 / 77 with the grouped checks below.

A patched build then held each received frame for 9.5 ms and slept 2.5 ms in each sync. Its extra timers inflate the cores. The second column includes the grouped checks.

| Emulated round trips of 20 ms | Before | One clock |
|---|---|---|
| Single payments | 125 / 1,187; 123 / 633; 110 / 397 | 103 / 182; 103 / 245; 100 / 184 |
| The same in a typical second after the start | 119 / 166; 119 / 164; 108 / 144 | 101 / 136; 101 / 132; 96 / 125 |
| Cores of all replicas | 26.6; 26.7; 26.5 | 22.2; 22.3; 22.0 |
| 100 payments a call, one run | 73 / 87 on 23.6 cores | 79 / 102 on 16.8 cores |

**The last row is a trade-off,** of 6 ms against 0.2 cores a replica. With so few batches the cores have room, so the leader now aligns the votes only while over a third of the
voters have a batch in its block. In the simulator, 400 requests a second then take 59.9 / 75.7 ms, against 63.8 / 77.3 with aligned votes and 57.8 / 70.1 before the one clock.

| Also tried, one run each | Result |
|---|---|
| A client's lead of 1 ms in place of 2, and a margin at the leader of a tenth of the interval in place of a sixth | 108 / 215: more batches miss their proposal |
| No batch leaves with the PREPARE | 107 / 249 |
| 0.5 or 0.75 ms for each origin in place of 0.25, without delay | 3 to 4.6 cores less in all. The p50 was 38 to 82 ms, on a noisy host, so 0.25 stays |
| The queueing delay is added to the round trip to the leader | In the simulator the p99 fell by 1 to 2.4 ms |
| No announcement after a pause | In the simulator, 0.4 / 0.8 ms less at 400 requests a second |

## Signatures

Without delay, signatures were 35% of a follower's profile with single payments: 16.5% for certificates and 17.5% for batches. A small batch has two, which cost 26 µs each alone and
16 µs in a group. I let a follower check the small batches of one interval as one group. **I expected 7% of the CPU time and got 2%:** 22.7 to 22.3 cores with delay, and 23.8 to 23.4 without, in two pairs of runs each.
The busiest firms' batches are relayed and were still checked alone.

**Reverted,** together with the last two rows of the table above, by the commit "Revert three small gains of the one clock". With all three, a rejoin on a thin link exceeded its bound on
duplicates under 4 of 12 seeds, against 1 of 12 without. That may be chance, but the gains were too small to find out.

**Not built: no check of the origin's signature on a direct batch.** A faulty origin and a faulty leader could then commit a batch that `viewsync verify` refuses.

**Not built: no check of COMMITs that come from their signers.** It would save 65 checks of 0.35 to 0.5 ms a second, or 0.03 cores, and nothing while votes go to the leader. It needs a second kind of
committed block, with no certificate. The safest form commits that way only below the highest prepare certificate, so that the last block of a run is always certified.

## 100 voters

The same simulation with 100 voters gives 93 / 138 ms, and 96 / 141 beside 33 that send no vote. Without delay the leader uses certificate relays: 39 / 59 ms, and 47 / 71 beside those 33, after its fallback to direct copies.

**The longer interval exposed a bug in that fallback.** Failed relays paused the commits, the pause passed for an idle period, and the direct certificate that follows one ended the pause before its timeout.
The leader thus kept its relays, with a p99 of 107 ms. It now sends directly only while no relayed certificate is outstanding.

**Failed: excluding single relays.** The commit "Exclude single certificate relays that fail" blames the relay of each group that sends no COMMIT. Beside 33 faulty voters it gave 47 / 100 ms, and it
still ended in the fallback, as it did with 10 of 31. I did not find out why.

## Fault tests that depend on their seed

Any change of timing redraws the simulator's random numbers, and these tests then pass or fail by chance. The counts are from neighboring seeds, before the one clock unless stated.

| Test | Seeds that fail |
|---|---|
| The schedule `rejoin_2_mbit` | 2 of 12 take over 10 s |
| The schedule `rejoin_4_mbit` | 1 of 12 takes 15 to 17 s. In the trace that I read, a faulty origin's pushes were 600 batches late, and the rejoiner installed one snapshot after another |
| The schedule `p99_slow_uplink` | 4 of 12 show R15, with the one clock |
| `TestReplayFillsAThinLinkWithoutDuplicates`, 4 replicas | 1 of 12, with the one clock |
| `TestOnsetOfPacketLossReplacesNoLeader`, which runs 100 | 1 of 1,500 before, and 5 of 1,500 with the one clock. The simulator counts the announcement as a packet of its own, which may explain that |
