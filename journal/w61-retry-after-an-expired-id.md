# Open: a retry can reorder a batch after an ID has expired

Found by reading during the fix of [automatic retries](w60-automatic-retry-reorders-a-batch.md), and shown in the gateway's tests only.

A row reuses the ID of a dated payment on its last day in the window, and is `duplicate_id`. The answer is lost, the day closes, and the retry executes the row after later ones. Every outcome is reported truly.
Pinning the day does not help, because the outbox has dropped the record that refused the row.

By reading, the same holds for a return whose original is a payment between the member's own accounts that another call makes between two attempts. The pinned block exempts
the member's own payments, since they may be earlier rows of the batch.

A fix would let the caller carry the list of refused rows. `TestAutomaticRetryAfterTheExpiryOfAnIDKeepsTheBatchInOrder` is expected to fail.

An independent check showed a third trigger, also in tests only: a return is `ambiguous_original`, and all but one of its matches leave the window between two attempts.
`TestAutomaticRetryAfterTheExpiryOfAnAmbiguousOriginalKeepsTheBatchInOrder` is expected to fail.

The [fence after `duplicate_id`](w160-payment-after-duplicate-id.md) does not help. It refuses the retry once, but that caller is still running, and resends with the new token. Both tests still fail.

One attempt pinned a batch with an `ambiguous_original` row, and searched the incoming index with the cutoff of the pinned day. The test failed in 5 of 5 runs, and the change was discarded.
By reading, the index drops the expired day as it covers the close, which the search waits for.

Carrying the refused rows is untried. It needs a new header, and a payer that reports a batch's duplicates before it executes any row.
