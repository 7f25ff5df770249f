# R601: a distant voter with packet loss stays `syncing` beside a near quorum

Mostly fixed for links that pass UDP and have room for the copies; see [the last section](#the-matrix-of-distance-and-loss). **Found by** an independent test of the core, on real processes. 7ebecb2 behaves alike.

**How it showed.** Three of four replicas share a site. The fourth has round trips of 200 ms and 2% loss, and returns from a cut. At 500 single payments a second it votes in
2 to 5% of the samples, lags by up to 7.6 s and repeats state transfers. When a near follower then stops, nothing commits for 3.3 to 7.8 s. Without loss it votes in 92%.

**Cause.** The near quorum sets the block rate, up to 500 a second. Proposals and certificates share the leader's one control connection, which loss limits to about 65 KB/s:
1,449 proposals arrived for more than 11,000 blocks. Fetching a missing header takes a round trip, and the 64 blocks from which a replica counts as behind take 0.13 s.

**Failed attempts.** Each lengthened the intervals of partly filled blocks or batches to at most 20 ms, and had one run of the original case.

| Change | Samples with a vote | Largest lag | Commit gap |
|---|---|---|---|
| None (20 s) | 5% | 4.9 s | 3.3 s |
| Pace blocks by the worst voter's distance and loss (20 s) | 26% | 4.9 s | 6.3 s |
| Pace batches that way too (45 s) | 12% | 5.8 s | 4.7 s |
| Both intervals always 20 ms (45 s) | 80% | 3.1 s | 5.7 s |

The adaptive pacing lapsed about every 13 s, for a reason that was not found. It would also let one faulty voter add both intervals to every payment, by claiming loss.
Fixed intervals cost every cluster that latency. None shortened the commit gap, so none was kept. Several connections to a peer were not tried; see [R692](r692-few-lossy-connections.md).

**Test.** `TestDistantVoterFollowsANearQuorum` is expected to fail with loss, where the replica votes in 1 of 100 samples. Without loss it votes in all.

**Narrowed since** by [BBR and the new fetcher](../progress-timeouts.md#still-open).

## The matrix of distance and loss

Traces of the sockets and the scheduler on real processes showed five causes. [Loss on distant links](../distant-loss.md) has the design, the numbers and what failed.

| Cause | Fix | Test |
|---|---|---|
| A retransmission takes longer than a rejoined replica may lag, and some connection always waits for one | A copy of the stream over UDP, with parity | `TestFramesOnADistantLossyLinkWaitForNoRetransmission`, those of package `mirror`, `scenarios/link-distant-loss.toml` |
| A loss ended BBR's startup at a third of the needed rate, from which it took over 8 s to rise | BBR restarts while data waits and there is no queue | `TestRestartReturnsBBRToItsStartup` |
| Loss looks like a backlog, which restarted the wait for a batch for 4 s. Each pause of the pushes left such a batch, and the wait caused the next pause. This was the miss at 20 ms | A batch that later pushes have overtaken is fetched | `TestVoterOnALossyLinkFetchesABatchThatLaterOnesHaveOvertaken` |
| The kernel and the replica remembered the round trip from before a short outage, so the path looked congested and the fetch window fell to 64 KiB | Both measure it again after an outage | `TestBothEndsLearnThatAnOutageHasLengthenedTheRoute`, `TestDistanceFollowsALongerRouteAfterAnOutage` |
| Pushes that were late during a slow start were paused, which cost about 2 s and another slow start | The pause waits six round trips longer | Only the scenario |

**Still open** for about one cut in six at 250 ms and 3%, and where the copies cannot run: without UDP, from peers of v0.5.0, and on a link with less than about 2.5 times the live traffic. The simulator has no model of the copies, so its case at 10% loss stays an expected failure and stands for those.

**R2055.** `TestDistantVoterFollowsANearQuorum` now also runs with precise block time. At 2% loss the voter votes in 64 to 85 of 100 samples with it, and in 64 to 93 without (eight seeds each).
The other four tests that had failed with it were not identified or run that way.
