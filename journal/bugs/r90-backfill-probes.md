# R90: a backfill on an unmeasured link needs more round trips than it did

Open. The review of [weakened tests](../weakened-tests.md) restored the limit of three responses for a backfill of 8 MiB on a wide-area link. It now takes five.
Only the time until `history_complete` is affected; the replica votes meanwhile.

The size of a response follows the measured window, which starts small. With requests of the largest size from the start the restored test passes, but the same backfill over a downlink
of 4 Mbit/s does not finish in 60 s, against 23 to 25 s (four seeds each). That was rejected.

| Later attempt, in simulation | Responses | On thin links |
|---|---|---|
| The largest size from the start, again after [R20](r20-expired-requests.md) | 2 | 4 Mbit/s now finishes, in 21 to 29 s. 2 Mbit/s does not in 120 s, against 54 to 59 |
| A size from the last response's rate, with the round trip subtracted from its latency | 4 | As before |

Neither was kept. Three responses need a second one of about 3 MiB after a first of 128 KiB. A thin link whose shaper allows a burst of that size looks like a fast one
until then, and TCP's slow start hides a fast one, so no estimate from the first response is safe.

`TestBackfillOnAnUnmeasuredLinkNeedsThreeRoundTrips` is expected to fail. `TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork` bounds the cost at four further responses.
