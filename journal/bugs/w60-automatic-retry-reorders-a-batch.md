# An automatic retry reordered a batch

Found by an independent check of [batch order](w5-batch-order.md). The first row of one `PayBatch` was `future_date`, and the second settled. The answer was lost, the day closed, and the client's retry
settled the first row after the second. `submit` did the same with a return whose original arrived between two attempts.

A refusal leaves no record, and the caller learned its business day only from a refused fencing token.

A client now sends `Viewsync-Batch-Sequence: 0`. Before the gateway executes a batch with such a row, it answers 412 with the business day and block at which it judged the row.
The client sends both with every later attempt. Later dates stay `future_date`, and other members' later payments are no originals. A batch of several
[segments](w25-return-of-an-earlier-row.md) gets the 412 before its first, since a later one would make the resend report new rows as `repeated`.

Reading the day in the client before each dated batch was rejected: repeats of known payments would then need a quorum.

Such a batch is sent once more. `TestAutomaticRetryAcrossADayCloseKeepsTheBatchInOrder` and `TestAutomaticRetryAfterTheArrivalOfAnOriginalKeepsTheBatchInOrder` fail without the fix.
[Further triggers](w61-retry-after-an-expired-id.md) were fixed later.

**Independent check.** The change was read and both original cases pass. A return that was `ambiguous_original` is [a third open trigger](w61-retry-after-an-expired-id.md).
