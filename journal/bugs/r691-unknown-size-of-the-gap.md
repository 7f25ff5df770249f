# R691: a rejoiner replayed for seconds, because it did not know how much it lacked

**Found by** a review of the fix for [R340](r340-late-peers.md), in one simulated seed, and then on real processes. It is older than that fix.

**How it showed.** One of four replicas, 200 ms away behind 8 Mbit/s, missed 150,000 payments, and returned without a link to the leader, beside 200 requests a second.
Eight rejoins took 4.4 to 11.0 s, two of them over 10 s. With that link, two took 3.0 and 3.1 s. In the simulation, loss delayed the leader's proposals, and no transfer had begun after 10 s.

**Cause.** The missing bytes came only from a checkpoint, or from the header of the newest certified block. Without timely proposals, each fetched header arrives after a later certificate, so it was never that one.
The replica then estimated 512 bytes for each missing block, and preferred replay.

**Fix.** The chain keeps the highest byte count of any header that it knows to be committed, and forgets it at an epoch change, like its decisions. The same eight rejoins took 3.3 to 4.0 s.

**Cost.** None.

**Test.** `TestRejoinerWithoutTheNewestHeaderPrefersATransferToALongReplay` fails without the fix, under each of five seeds.

**Independent check.** The test fails without the fix. On real processes, three rejoins of this case took 3.5 to 4.2 s, against 4.6 to 7.6 s without it.
Twelve rejoins during key rotations took 2.0 to 5.4 s, against 1.9 to 6.5 s. Under three steady loads, a follower without a link to the leader began no transfer.
