# R692: four lossy connections are too few for a rejoin within 10 s

Open. **Found by** a review of the fix for [R340](r340-late-peers.md), on real processes.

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
