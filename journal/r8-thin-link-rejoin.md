# Rejoins over thin links

**Found by** an independent test of progress, and by the [schedule search](search-bounds.md). Behind 6 Mbit/s and 150 ms, with half of the link spare, an `active` replica fell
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

**The first case can still fail.** On 9005a94, one run of its script had a lag of 4.7 s against the limit of 3 s, with 4.6 of 6 Mbit/s used and 18 pauses of pushes. The cause is not traced.
