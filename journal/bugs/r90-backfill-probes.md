# R90: a backfill on an unmeasured link needs more round trips than it did

Fixed; see [the last section](#the-fix). The review of [weakened tests](../weakened-tests.md) restored the limit of three responses for a backfill of 8 MiB on a wide-area link. It now takes five.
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

## The fix

Backfill sizes a response by the previous one's latency without the round trip, as in the second attempt, but outside the scheduler's window, whose growth is at most fourfold. Two more things had kept that attempt from three responses:
the distance of a new process is still unknown at its first response, so the current round trip now stands in, and the backfill rate allowed only 3.9 MiB in three round trips, so a response now lasts four.

| Case | Before | After |
|---|---|---|
| 8 MiB at 40 ms | 5 or 6 responses | 3 responses under each of 120 seeds |
| The same behind 2 Mbit/s, three seeds, from the start of the test | 54 to 58 s | 50 to 51 s |

Only a link above the backfill rate has these larger responses since [R3802](r3802-backfill-fills-a-capped-link.md), so the second row no longer applies.

**Cost.** The objection above stands: behind a shaper whose burst passes the first 128 KiB at once, one response has up to 32 times that size, and the next is small again. It was not measured.

**Tests.** `TestBackfillOnAnUnmeasuredLinkNeedsThreeRoundTrips` is an ordinary test, and `TestBackfillOnAThinLinkKeepsItsResponsesSmall` is new. `TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork` waited for seven responses, which no longer occur.
It now allows six for 16 MiB in place of ten.
