# A payment with the current date was refused as `future_date`

Found by an independent check of clients' records. The ledger refused a payment just before a close, and the replies were delayed. A call after the close joined the pending operation, and got that refusal.

A call no longer joins an operation that may have been signed with a date after the latest day that the term has seen open. It queues its own, which waits for the first and is signed only if that left no record.
Later retries join the second, and the first report of an execution passes to it.

Resubmitting the row after the refusal was rejected: it would execute after later rows of its batch. The gateway's own `future_date` was already shared only among calls that pinned an earlier day.

Such a payment takes two entries of the backlog. `TestRetryAfterACloseDoesNotShareAnEarlierFutureDate` fails without the fix.
`TestRetryOfAFutureDatedPaymentReportsItsExecutionAfterTheClose` covers a first attempt that settles.

**Independent check.** Twelve clients retried overlapping dated batches at two gateways across three closes, the first with lost replies and a takeover. Each of 220 IDs settled once, with at most one first report, and the first payer's backlog stayed below 60.
Calls that alternate between business days did [grow the backlog](h180-alternating-retries-grow-the-backlog.md).
