# R90: a backfill on an unmeasured link needs more round trips than it did

Open. The review of [weakened tests](weakened-tests.md) restored the limit of three responses for a backfill of 8 MiB on a wide-area link. It now takes five.
Only the time until `history_complete` is affected; the replica votes meanwhile.

The size of a response follows the measured window, which starts small. With requests of the largest size from the start the restored test passes, but the same backfill over a downlink
of 4 Mbit/s does not finish in 60 s, against 23 to 25 s (four seeds each). That was rejected. A faster growth of the window was not tried, since every fetch shares it.

`TestBackfillOnAnUnmeasuredLinkNeedsThreeRoundTrips` is expected to fail. `TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork` bounds the cost at four further responses.
