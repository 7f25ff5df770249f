# Rejoins over thin links

**Found by** an independent test of progress, and by the [schedule search](search-bounds.md). Behind 6 Mbit/s and 150 ms, with half of the link spare, an `active` replica fell
9 to 18 s behind in 7 of 16 clusters. Four simulated rejoins beside a flood of no-ops took 21 to 38 s.

**Cause and fix of the first.** The replica had paused the pushes, and its window fetched less than the load, because it
[took slow connections for a full link](r5-slow-connections.md). It also [fetched pushes that were only queued](r7-duplicates-on-full-links.md). With those two fixes the lag stayed
below 2.6 s in six clusters of six on a busy machine. The tests are those of the two entries.

**Open: a flood that fills the link.** In the four schedules, live traffic takes about all of a downlink of 2 to 7 Mbit/s. The simulator had hidden part of that traffic, because its
connections counted messages in place of bytes. With that corrected, one schedule takes 8 s, and three take 14 to 16 s. The search's objective then often reports 0 s, since it
excuses all time without a spare rate.

| Attempt, five seeds of each of three schedules | Result |
|---|---|
| No transfer below 8 MiB while the pushes are paused, since a transfer resumes them | Fewer transfers in one schedule, and no shorter rejoin: 1.9 to 17.2 s against 1.9 to 16.3. Removed |
| 1 Mbit/s more, as a control | Every rejoin ends within 9.2 s |

A pause stops only batches. Stopping proposals and votes too would free the link, but the replica would fall behind again as soon as it resumed them. Not built.

**Test.** `TestStoredSchedulesStayWithinTheBounds` runs the four schedules. All are expected failures against a plain limit of 10 s.

**Independent check.** The fourth schedule, `rejoin_beside_no_ops.json`, passed only because the objective reported 0 s. It now takes 12.25 s, not 8, so it has the plain limit too.
