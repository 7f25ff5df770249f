# R1: memory that no budget counted

**Found by** two independent tests, of Byzantine replicas and of forged responses.

**How it showed.** One Byzantine replica of four made the correct ones exceed 2 GiB within 5 to 40 s, in three ways: an empty batch in a padded
`LaneResponse`, a small batch in a leader's padded `BatchResponse`, and forged pages of 63 MiB for the 16 streams of a gateway.

## Causes and fixes

| Cause | Fix | Test |
|---|---|---|
| A decoded batch aliased its frame, and quotas counted only its weight | The decoder gives each batch of a `LaneResponse`, `BatchResponse` or `RelayRequest` its own copy | `TestBatchThatIsKeptAloneDoesNotRetainItsFrame` |
| A page or block could hold far more than a correct one. The smallest requests take six times their size in memory | Decoding ends at the block weight and page size that correct replicas obey | `TestFullBlockAboveTheWeightLimitIsMalformed`, `TestPageThatContinuesAfterItsSizeLimitIsMalformed` |
| Each read held a forged page while it waited for the result chain of a future block | The unverified pages of one replica share 32 MiB | `TestForgedAnswersForAFutureBlockUseBoundedMemory` |
| A read that needs f+1 equal answers kept each answer, of up to 64 MiB, as a map key | It keeps digests | The same |
| Each query could buffer 64 MiB of a response that never ends | The incomplete responses of one connection share that limit | `TestIncompleteResponsesOfOneReplicaShareOneLimit` |

The last two came from the search for the same mistake.

## Options

Copying in each holder would spare the copies of dropped batches, but there are three holders, and one was missed by the first report. Limits on a
page alone are not enough: a valid block can have 15 MiB with its results, and 16 streams times ten Byzantine replicas would hold 2.4 GB.
A lower limit for a connection would refuse the four large responses that a correct replica may send at once.

## Where else

Snapshot chunks and the results of replies were already copied. Headers, certificates and manifests hold no slice of their frame. A status aliases a frame of
a few KiB, one for each peer. The requests of a `Submit` are all charged. Backfill holds one `HistoryResponse` for each task until it is written.
The messages of a later epoch are limited by their encoded size, 1 MiB for each peer.

## Cost

One more copy of each fetched or relayed batch; not measured. A Byzantine replica can still occupy about 100 MiB of a client, until its queries end.

## Independent check

The three original cases pass, with peaks of 127 to 248 MiB. Every release refuses a block above the decoder's weight limit, so stored blocks still decode, and the page limit is the server's.
No existing test changed. Many concurrent reads of large correct pages were not run.
