# R692: four lossy connections are too few for a rejoin within 10 s

Fixed between replicas of this version; see [stripes](#stripes). **Found by** a review of the fix for [R340](r340-late-peers.md), on real processes.

**How it showed.** In the case of R340 (7.2 MB, round trips of 60 ms, 2% loss, CUBIC), two of the six peers were killed or paused early in the download.
Four rejoins took 9.4, 11.4, 11.4 and 11.7 s from the first heal, and 1 s less from the second.

**Cause.** Loss limits each connection to about 170 KB/s, and there is one for each peer. The download ran at about four times that rate throughout. A larger state, or fewer replicas, should have the same effect.

**Scheduling cannot fix it.** A trace of every request in the test shows that all four peers have two chunks outstanding from the manifest until the last chunk is requested, and that nothing is fetched twice.
Of the 12.6 s, about 1.6 precede the first chunk request. Connections idle only in the last 2.2 s, for 1.1 s on average, so a perfect division of the last chunks would still take about 11.5 s.

**Failed attempt, in the simulator only.** With every other chunk response on the peer's batch connection, the test takes 11.0 s, and 9.8 s with four requests per peer. That is too little for its cost:
every release rejects a message on another class's connection, and the chunks would escape the pacing of bulk traffic and delay live batches.

A fix takes several connections to a peer, or a congestion control that tolerates loss: with BBR, the [same link](r5-slow-connections.md) needed 1.4 s with six peers.

**Test.** `TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown` is expected to fail. It takes 12.6 s, and 9.9 s with all peers.

**Narrowed since** by [BBR and the new fetcher](../progress-timeouts.md#still-open).

## Three connections at 7% loss

`TestPeersThatWithholdALaterManifestDoNotInterruptADownload` allows 12 s for 2.8 MB from three peers without BBR, whose bytes alone take 8.5 s. Twelve seeds took 7.0 to 12.5 s, and one exceeded the limit. So any change that
redraws its losses, such as a snapshot that is 9 bytes larger, can fail it. In the slowest trace, stalls of single connections had halved the window four times, and two peers were idle for seconds.

**Failed attempt.** The window was halved only once more than f peers had abandoned requests. The same seeds took 7.0 to 11.6 s, with a mean of 9.6 s against 9.7, and the link model showed no gain. The measured rate then shrank the window instead.

## Stripes

**Fix.** A sender without BBR dials four further connections once loss limits its bulk connection, and divides each response among them in pieces of 4 KiB. Dividing responses, in place of
assigning whole ones, shortens each of them, so the scheduler is unchanged. The pieces take the connections in turn, so the receiver needs no identifiers and holds one incomplete frame.

| Case | Before | After |
|---|---|---|
| `scenarios/link-loss-without-bbr.toml` on real processes: 6.9 MB from four peers, 60 ms, 2% loss, CUBIC locked (one run each) | 10.9 s | 3.9 s |
| `TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown`, twelve seeds | 10.4 to 14.6 s | 5.9 to 8.3 s |

The simulator's model of stripes was written for this fix, so the real run is the evidence. The test's case with peers of v0.5.0 stays an expected failure, which counts as fixed only if four seeds pass.

**Cost.** Up to eight connections for each peer, from a new share of the open-file limit, and one more incomplete frame of up to 16 MiB that a peer can make a replica hold. Hosts with BBR open none.

**Tests.** Those in `transport/stripes_test.go` and `link/stripes_test.go`.

**Still open.** Live batches have one connection for each origin, which carries about 170 KB/s on that link. The standard load needs 780 KB/s with seven voters, so it still needs BBR.

## R2050: withheld manifests took the window

The earlier explanation of the slow seeds was incomplete. A trace of the slowest showed four or five requests for manifests outstanding at the two faulty peers at all times, because each new checkpoint became a new candidate.
They filled the window, and each abandoned one halved it, down to 32 KiB. Those peers were also asked for chunks, since their pins had moved to a candidate.

**Fix.** After a candidate has timed out, the next waits four times as long, and a peer whose pin is above the target gets no chunk request.
Before, 32 seeds took 6.8 to 14.0 s, and two exceeded the test's 12 s. Now 40 seeds take 6.7 to 10.8 s, with a mean of 8.7. The test also bounds the requests for manifests at 5; it saw 6 to 8, and now sees 3.
