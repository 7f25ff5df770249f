# R3801: the copies over UDP fill a capped distant link

Fixed. It was a regression of the repair of [R601](r601-distant-voter-stays-syncing.md), and in no release. **Found by** an independent check of that repair, on real processes.

**How it showed.** One of four replicas has round trips of 200 ms, no random loss, and a downlink of 10 Mbit/s with a queue of 30 ms. The live traffic takes 55% of it. After a cut of 4 s the link
dropped up to half of its packets, the replica was `syncing` again 14 s after its return, and it still lagged by 1 s after 40 s. Before the repair it lagged by at most 0.4 s from 4 s on.

**Cause.** The rejoin overflows the queue, which is too short to show in the round trip, so its loss counted as random. The copies then needed 2.5 times the traffic. Retransmissions showed that only
after about 2 s, the suspension began at 0.5 s, and the loss that the copies had caused restarted them.

**Fix.** A response to a probe states how many shards have arrived. If over 15% of 100 are lost, the repair is suspended for at least 16 s. Loss counts only in the last second of a suspension.
Together with the fix of [R3802](r3802-backfill-fills-a-capped-link.md), six runs with queues of 30 and 70 ms, two of them with 0.3% loss, lagged by at most 0.6 s from 4 s on.
In six more runs, one with a queue of 30 ms was `syncing` again after 14 s. At that queue, one of four runs from before the repair was too.
`scenarios/link-distant-loss.toml` passed twice with the fix and twice without, with rejoins of 5.1 to 7.2 s. It failed twice with the fix while compilers shared its three cores; that had no control.

**Cost.** The copies still overflow such a link once, for about a second. On a path with random loss, a burst of loss or an overflow of the receiver's socket buffer leaves TCP alone for 16 s.

**Tests.** `TestTickReportsTheLostShardsExceptThoseOfAnOutage` and `TestCopiesThatOverflowAQueueStaySuspended`.

**Independent check.** The first test fails without the reports, and with those of an outage. The second fails without the suspension, and if the copies' own loss counts. Neither noticed when the transport dropped the reports, which also undoes the fix.
`TestCopiesEndOnAPathThatLosesThem` drops every shard on a real connection. It failed in 6 of 6 runs without the reports, and passed 20 of 20 with them.
