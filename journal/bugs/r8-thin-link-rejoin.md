# Rejoins over thin links

**Found by** an independent test of progress, and by the [schedule search](../search-bounds.md). Behind 6 Mbit/s and 150 ms, with half of the link spare, an `active` replica fell
9 to 18 s behind in 7 of 16 clusters. Four simulated rejoins beside a flood of no-ops took 21 to 38 s.

**Cause and fix of the first.** The replica had paused the pushes, and its window fetched less than the load, because it
[took slow connections for a full link](r5-slow-connections.md). It also [fetched pushes that were only queued](r7-duplicates-on-full-links.md). With those two fixes the lag stayed
below 2.6 s in six clusters of six on a busy machine. The tests are those of the two entries.

**A flood that fills the link.** In the four schedules, live traffic takes about all of a downlink of 2 to 7 Mbit/s. The simulator had hidden part of that traffic, because its
connections counted messages in place of bytes. With that corrected, one schedule takes 8 s, and three take 14 to 16 s. The search's objective then often reports 0 s, since it
excuses all time without a spare rate.

| Attempt, five seeds of each of three schedules | Result |
|---|---|
| No transfer below 8 MiB while the pushes are paused, since a transfer resumes them | Fewer transfers in one schedule, and no shorter rejoin: 1.9 to 17.2 s against 1.9 to 16.3. Removed |
| 1 Mbit/s more, as a control | Every rejoin ends within 9.2 s |

**Fix where votes fill the link.** A flood keeps the leader at up to 180 small blocks a second. In two schedules the broadcast votes for them took 40 to 50% of the link, although a replica
that is catching up needs only certificates. It now asks the leader for those, and voters send no votes to a follower that does so and is over 64 blocks behind.

| Schedule, five seeds | Before, s | With the fix | With 40 ms between blocks during a late rejoin instead (not kept) |
|---|---|---|---|
| `rejoin_2_mbit` | 13.7 to 14.0 | 8.3 to 10.4 | 8.9 to 9.8 |
| `rejoin_beside_no_ops` | Up to 12.5 | Up to 2.1 | Up to 8.1 |
| `rejoin_4_mbit` | Up to 15.4 | Up to 15.4 | Up to 15.3 |
| `rejoin_lossy_31` | 15.5 to 16.0 | 15.1 to 16.1 | 21.7 to 22.5 |

**Cost.** A follower that is catching up learns of each certificate one hop later, and the leader sends it a copy.

**Open: the flood's payload exceeds the spare capacity.** In the other two schedules the missing bytes would take 42 s, or forever, at the rate that the live traffic leaves. The rejoin ends with the flood.
Only less admission would leave room. These links carry under a third of the standard load, and a claim of a thin link cannot be verified, so any faulty voter could then hold the cluster below that load.

**Tests.** `TestLaggingFollowerReceivesCertificatesInPlaceOfBroadcastVotes`, and `TestStoredSchedulesStayWithinTheBounds`, which runs the four schedules against a plain limit of 10 s, since the search's
objectives excuse a full link. `rejoin_2_mbit` fails without the fix. `rejoin_beside_no_ops` did too, until a change of timers moved it to 8.5 s by chance. The other two are expected failures.

**Independent check of the fix for votes.** Its test and `rejoin_2_mbit` fail if votes go to everyone. On real processes at distances that make votes broadcast, the leader of four was killed while a follower behind 8 Mbit/s lacked over 2,600 blocks.
In three runs, that follower executed new blocks 3.5 to 5.6 s after its heal.

## A remaining lag in the first case

On 9005a94, one run of its script had a lag of 4.7 s against the limit of 3 s, with 4.6 of 6 Mbit/s used and 18 pauses of pushes.
That is rare: 51 further clusters stayed within 3.0 s. A cut of 6 or 7 s in place of 4 s shows such lags often, and those runs were traced.

**Cause.** The replay fills the link, and TCP shares it unequally: some connections then take about 1 s for a batch of 78 KB. Blocks execute in order, so the lag is that of the slowest response, up to 5.3 s.
A replay of under 64 blocks has the live priority, to which the limit of two slow requests per peer did not apply, so four queued on such a connection. Their timeout was at its cap of 3.9 s, while other peers answered in under 1 s.

**An attempt (9a1cbed).** That limit covers live requests, unless the peer's last response was timely. A live request also times out once a much later one of comparable size has been answered.

| Cut of 7 s, 16 clusters each, started alternately | Largest lag from 10 s after the heal, s | Mean | Over 3 s |
|---|---|---|---|
| Before | 0.8 to 3.9 | 2.1 | 3 |
| With the fix | 0.8 to 2.2 | 1.5 | 0 |

Either half alone still had lags above 4 s, and so did a limit that began only with a peer's first response. Those comparisons were biased: on saturated CPUs, the clusters that started first had cuts of up to 11 s.
The fix had a lag of 3.6 s after one of about 10 s, whose bytes alone take 8 s. It makes the lag rarer, and sets no bound on it.
The original cut of 4 s shows no difference: at most 2.1 s before and 2.6 s with the fix, in 18 clusters each. That its one failure had this cause is an inference.

**Cost.** A repeated request can deliver a batch twice.

**Tests.** The two in `slow_peer_test.go` show the cause, and are expected to fail.

**A wrong guess.** The link carries 4.6 Mbit/s for a load of 2.7 because pushed batches are fetched again, 4 to 9 MB in a run. The near quorum commits a batch before its origin acknowledges it, so the queue allowance gets
no samples. Measuring from the proposal halved the duplicates, but did not clearly shorten the lag. It was not kept, because the allowance also extends the leader's deadline.

**Independent check.** Both tests fail without the fix. It is a trade-off: in simulation (8 seeds), a replay after a cut of 4 s takes 3.4 s instead of 2.7 behind 6 Mbit/s, and 5.1 s instead of 3.9 behind 4 Mbit/s, but 3.5 s instead of 5.5 with two silent servers. Two late servers cause 12% more traffic.
On real processes (3 clusters per build and case), the largest lags were similar with one peer, 4 Mbit/s or a cut of 7 s. Lags above 3 s remain: up to 5.5 s with 150 ms of jitter (5.8 before), and 4.8 s with 2% loss (4.7 before).
With that loss, requests timed out four times as often, and the lag 23 s after the heal was 2.5 to 2.9 s instead of 1.0 to 1.7. The simulator stayed under 3 s with jitter and with loss, so no test shows these lags.

**It was undone.** The check did not confirm the gain, and measured slower rejoins on ordinary thin links, which is worse than a rare lag.
An independent check found that this restores the fetch code of 6b943aa, and changes no test of that commit.

## Neighboring seeds

`rejoin_2_mbit` exceeds 10 s under 1 of 12 seeds (10.4 s), and `rejoin_4_mbit` under 2 of 12 (15.3 and 16.9 s). A third took 9.7 s, and exceeded the search's own bound. Both are the open case: the floods have 310 and 345 requests of 1,000 empty
instructions a second, on links of 250 and 500 KB/s that also carry 125 proposals and 250 certificates a second in the second schedule. In its trace the origin's pushes were 200 batches late and thus useless, and the replica installed a
snapshot every 0.8 s. Each transfer resumed the pushes before their pause had begun.

**Failed attempt.** A transfer no longer restarted the timer of that pause. The same seeds took 10.4, 16.6 and 16.8 s. The failing seeds are now the schedules `*_second_seed`, as expected failures, and the original ones still must pass.

## A flood that leaves some of the link

A replica without an outage receives 101 to 103% of the rejoiner's link in `rejoin_4_mbit`, and 220% in `rejoin_2_mbit` and `rejoin_lossy_31`. With a flood of 280 requests a second in place of 345, the first has a seventh of its link to spare,
and its rejoins still lasted as long as the flood. So that case was a bug of its own. Three things took the spare capacity:

| Cause | Change |
|---|---|
| The pushes queued behind the replay, which then fetched the same batches. They did not count as late, because the link was full, and each transfer ended a pause | The pushes also pause once a replica that is too far behind to vote has lacked a decided block for T on a full link. Any pause lasts until the lag is that of one fetch |
| Backfill started whenever the replica came within 64 blocks, and took up to half of the link | It starts no task while a decided block has been missing for T/5 |
| Certificates, or the votes for them, took 13% of the link | A paused follower gets no votes, and outside a transfer only one commit certificate in T/10 |

| Seconds, over consecutive seeds | Before | After |
|---|---|---|
| `rejoin_4_mbit`, 48 seeds | Up to 16.1; five over 10 | Up to 8.4 |
| The same with 280 requests a second, 12 seeds | Up to 16.4; three over 10 | Up to 2.9 |
| `rejoin_beside_no_ops`, 12 seeds | Up to 6.9 | Up to 5.9 |
| `rejoin_2_mbit`, 12 seeds | 8.2 to 9.3 | 8.4 to 10.3; two over 10 |

| Prototype, 24 or more seeds of `rejoin_4_mbit` | Result |
|---|---|
| Any one of the three changes left out | Up to 15.8 to 16.6 s |
| A transfer still ends the pause | Up to 10.0 to 13.4 s |
| Blocks 40 ms apart while a returned voter lags, in place of the fewer certificates | Up to 7.2 s. Not kept, because a faulty voter could lengthen everybody's latency |
| Fewer certificates during a transfer too | Up to 8.0 s, but `rejoin_beside_no_ops` exceeded 10 s under 6 of 12 seeds |
| A replica that still votes pauses too | Up to 8.4 s, but the backlog of a split of two minutes did not drain under 22 of 32 seeds |
| The simulator drops queued pushes after 0.3 s, as the transport does | No difference |

**Cost.** A paused follower sends a COMMIT only for the last block of a burst. A transfer on a full link runs without pushes, so the replica fetches those batches afterwards.

**Tests.** `TestRejoinBesideAFloodThatAlmostFillsTheLinkEndsUnderEverySeed` runs twelve seeds, of which three fail without the change. `rejoin_4_mbit_second_seed` is an ordinary schedule now.

**Still open** is a flood that exceeds the link. `rejoin_2_mbit` meets its 10 s only because its flood ends after about 8 s. In `rejoin_4_mbit` the replica can fall behind again once it receives pushes and votes.
