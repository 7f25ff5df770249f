# A stalled or slow checkpoint store stopped payments

Found by independent tests of the outbox and of S3. With all history online, a restoring gateway paid nothing for 780 s beside a stalled store, or for 180 s beside one that
delivered 8 KiB/s. `/metrics` hung.

| Cause | Fix |
|---|---|
| A lookup held the trie's lock during a download. A flush waited for it, and the statistics and the repair behind that | A lookup holds no lock of the trie. It starts again if a run that fails has been replaced |
| Lookups went on downloading, one at a time, after the outbox had become unusable | That failure cancels the downloads, as does the gateway's stop |
| Only errors counted as an outage, and a download had no deadline | Late downloads count too, and each ends when the outage has lasted as long as a rebuild |
| A repair waited for its first search without a bound | It waits as long as it would take itself, from 2 to 20 s. A search for the incoming index takes at most 10 s |

Calls now end by their timeout whatever a read of the outbox does; that came with the takeover from a stalled payer. A lookup in the incoming index
had the same fault, and now leaves its read behind at the deadline.

Two designs were dropped before they were built. A fixed deadline for each download never finishes on a slow link, which is the only source if history is offline; the outage's timeout
doubles instead. An outage that ignores timely downloads would never end at 150 requests a second, where some are always late. A timely one ends it, and each object also has an outage of its own.

The two cases now pay after 63 and 65 s. Cost: a store below 128 KiB/s a connection is left for history, although it might have finished sooner.

Tests: `TestStalledDownloadBlocksNoSyncAndEndsWithTheStore`, `TestSlowStoreIsLeftAfterATimeoutThatDoubles`, `TestStalledCheckpointStoreDoesNotDelayTheProofOfAnIntactOutbox`,
`TestLookupEndsByItsDeadlineWhileAReadStalls`.

## Independent check

A review of the timeouts and locks found no fault, and the stalled case passes. Over 6 Mbit/s, with old history offline, a restore of 80 MB beside calls was never abandoned.
An idle gateway abandoned one of 105 MB once, could not pay for 7 s, and finished under the doubled timeout. A restore of many gigabytes was not tried.
