# R1302: late peers serve nothing of a state whose chunks all change

Narrowed to peers that reconnect after a sixth of the state was requested; see [the last section](#four-causes-of-missed-moves). **Found by** `TestPeersThatReconnectLateServeALongTransferToo`, which 437beb1c had changed to pass if one of 24 seeds did.

**How it showed.** Two of six peers reconnect 0.3 s after the first checkpoint. The state has 32 untracked chunks, and every block changes all of them. Both late peers served a chunk under 3 of 16 seeds.

**Cause.** A move to a later checkpoint discards what was requested, and [R690](r690-late-peers-restart-a-download.md) limits that to a sixth of the download. The first window already has two chunks for each of four
holders, which is a quarter, and the later manifest arrived 1 s after it. The ledger's balances are tracked, so their chunks become the bases of differences and are not discarded.

**No fix was built,** because the move gains nothing here. The four transfers that moved took 5.9 to 7.0 s and fetched up to 22% more; the twelve others took 4.8 to 8.1 s, with a mean of 6.1.

**Test.** It again requires that both late peers serve, now under each of 16 seeds, and is expected to fail.

**A related test depends on its seeds.** `TestManyLongTransfersMoveToPeersThatReconnectSoon` needs three of 16 transfers to move after an outage of 50 ms, and failed with two at 64975516 and f9f4c085.
Of 48 seeds, 17 meet its condition at 97401ff3, 26 at 1501cb15, 19 at f9f4c085 and 24 at f3e6b2a8, so moves have not become rarer. At a rate of 35 to 50%, the first 16 seeds fall short in up to one of 20 builds.
It failed again when the adaptive margin of batches was removed. It now needs the same share of twice as many seeds, six of 32. That fails in about one of 70 builds at a rate of 35%, and passes at a rate of 10% in 9% of the builds in place of 21%.

## Four causes of missed moves

Traces of the seeds without a move showed that the limit of a sixth was seldom the first cause.

- The replica stopped asking for checkpoints once it had a target, and asked again only when the late peers had said that they lacked it. It now asks for two more round trips, unless the application tracks chunks.
- A candidate was dropped when its votes were 0.45 s old, usually while its manifest was in transit. Their age now counts at the choice, and peers keep an offer for two round trips longer.
- A status that still named the old target moved the candidate's pin back, so the peer discarded the candidate.
- A peer whose pin was at an earlier candidate counted as a holder of the target.

| Outage | Both late peers serve: before (24 seeds) | After (40 seeds) | Mean time, before and after |
|---|---|---|---|
| 50 ms | 16 | 40, of which 34 by a move | 5.6 and 5.0 s |
| 300 ms | 9 | 39 | 5.7 and 5.4 s |

So the related test has its original three of 16 seeds again, and would miss them in far fewer than one of a million builds. `TestPeersThatReconnectARoundTripLateServeMostLongTransfers` requires 10 of 16 at 300 ms.
The expected failure now also requires an outage of 2 s to pass, because its 16 seeds would otherwise all pass in about every second build.

**Tried and not kept.** Requesting at most a sixth of the state while late peers may still offer a candidate gave 40 of 40 in place of 37, and no shorter time. It left connections idle for up to 2.7 s whenever the move failed, which a faulty peer could cause.

**Cost.** A peer keeps its unpinned checkpoints for up to 2 s in place of 1 s for a distant replica.
