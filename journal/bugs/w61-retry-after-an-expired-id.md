# A retry reordered a batch after an ID had expired

[Ordered records](../refusal-records.md) have since replaced the mechanism and the tests that this note describes.

Found by reading during the fix of [automatic retries](w60-automatic-retry-reorders-a-batch.md) and by an independent check of it, and shown in the gateway's tests only.
A row was refused, later rows executed, and the answer was lost. The client's retry then executed that row.

| Refusal | Between the attempts |
|---|---|
| `duplicate_id` | The dated holder of the ID or UETR expired |
| `ambiguous_original` | All matches but one expired |
| `return_exceeds_original` | The original expired, and another payment with its identifiers arrived |
| `unknown_original` | Another call of the member, or a later row of the batch, paid the original between its own accounts |

## Fix

The outbox and the index drop the records behind the first two refusals, so the caller carries them. Before a batch executes, the payer reports the duplicates that an expiry would admit.
The gateway appends those rows and the ambiguous returns to `Viewsync-Batch-Sequence`, two bits for each row, and refuses the attempt. Clients already copy that header.
A refusal in a later [segment](w25-return-of-an-earlier-row.md) also marks the rows that have executed, so the resend does not report them as `repeated`.

Every batch with a new return is now pinned to a block. An original after that block counts only if it is an earlier row of the batch; every own payment used to count.

| Option | Why not |
|---|---|
| Search the index with the cutoff of the pinned day | Tried, and failed in 5 of 5 runs. The index drops the expired day as it covers the close |
| Infer the refusal from a later row that has executed | Another call may have made that row, and the reason is lost |

## Cost

The payer reads the outbox twice for each batch of a client that sends the header, and a standby forwards it twice. A batch with new returns takes one more ordered read and upload.
A batch with marked refusals is uploaded once more, and again for each segment with a return that the batch's own rows make ambiguous.

## Earlier releases

A standby never forwards the new check to a payer of 7ebecb2. That payer [cannot authenticate](x2-keyless-peer.md) the first probe, so the new gateway claims the session at its first call.
On real processes, batches with a dated duplicate got the right outcomes within 60 ms through either gateway, across three such takeovers.

## A holder that executes after the check

Such a holder is not marked: an earlier row of the batch, or a concurrent call. It stays for a whole duplicate window, at least one business day, and any retry that reaches a payer meanwhile marks its duplicate.
`paymentclient` and `submit` now end the retries of a batch of several rows after 20 hours, with an unknown outcome. That is also the cost: `paymentclient` used to retry for as long as its context lasted.

## What remains open

The window can be shorter than 20 hours: with the rehearsal days of a trial cluster, or if a window of one day meets a motion that moves the close earlier. Another client may retry for longer.

No gateway can decide those cases. After the window, the outbox holds nothing of the holder, and the retry has the bytes of a new submission, whose row must execute. Only the caller can carry the difference.
A mark for each such row needs its holder's outcome first, and so an upload of the batch for each. Giving every batch its business day would double the uploads of all batches.

## Tests

`resend_test.go` and `refusals_test.go` have a test for each row of the first table, which fails without the fix. So does `TestRetriesOfABatchEndBeforeAnIDCanExpire`.
With days that pass at once, `TestAutomaticRetryThatOutlastsTheDuplicateWindowKeepsTheBatchInOrder` is expected to fail.

**Independent check.** The test of the 20 hours fails without that limit, which was not waited for on real processes. There, `submit` kept 60,000 rows in order across a kill of the gateway.
