# Open: R340, a lossy rejoin exceeds 10 s if half of the peers reconnect late

**Found by** an independent test of the attempt at [R261](r261-wait-for-holders.md), on real processes.

**How it showed.** One of seven replicas fetches 7.2 MB at round trips of 60 ms and 2% loss. Its links to three peers heal 1 s before the other three.
Times count from the first heal. Two clusters shared nine cores of a busy machine. One cluster whose links healed together took 4.7 to 8.0 s.

| Build | Seconds | Mean | Over 10 s after the second heal |
|---|---|---|---|
| f7d2fbb | 9.6 to 16.2 | 12.4 | 8 of 12 |
| With the changes for R83 and R260 | 10.7 to 15.6 | 13.0 | 11 of 12 |
| With those and the attempt at R261 | 10.2 to 14.5 | 12.6 | 4 of 6 |
| The same without R260 | 10.5 to 15.9 | 13.1 | 5 of 6 |

**Cause.** The first f+1 peers certify the target, and later ones do not hold it. In 35 of 36 runs no target with more holders replaced it, and the rate was half that of six connections.
Why the wait for holders missed them is not established. It ends after 1.5 s, and it depends on a distance that is measured only while a quorum is reachable. This replica was cut off just after its start.

**Not fixed.** The attempt at R261, which could change the target early in the download, made no difference. No other was made, for lack of time.

**Test.** `TestPeersThatReconnectDuringADownloadServeIt`, an expected failure. It shows the unused peers, not the duration.
