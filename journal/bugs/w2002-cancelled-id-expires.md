# W2002, with the 409 of W3017: a cancelled payment settled after the window

A test of suspected wrong answers showed both on a cluster with short business days.

| Symptom | Cause | Fix |
|---|---|---|
| Eight days after `cancelled`, the ID settled with a newer date or none | A dated cancellation expired like a payment | Version 6 records it as undated |
| A cancellation got 409 `future_date`, and a held copy of the payment settled when its date came | The refusal record had the current day, and expired first | The gateway writes that record without a date, in every version |

An expiry stays dated. Gateways order those without a request, in large numbers during an outage, and promise nothing beyond the payment's own window.

The cost is that of any undated record: its ID is never free again, and a rebuild of the outbox without a checkpoint needs its block, however old.
Cancellations from before version 6 still expire. So does the record of a lookup's 404, because one that never expired would let any reader grow the outbox without bound.

Tests: `TestCancelledIDStaysUsedAfterTheWindow`, `TestRefusedCancellationStopsACopyWhoseDateIsBeyondTheWindow` and `TestCancellationIsUndatedAndExpiryIsDated`.

An independent check suspected that the fix missed fundings, and a test confirmed it: the ledger's list of fundings kept the cancellation dated, so after the window the next settlement agent settled its ID.
That list now follows the same rule (`TestNextAgentCannotSettleACancelledFundingAfterTheWindow`). The entry stays dated if the agent's filter of undated IDs is full, because a saturated filter would stop every later agent.

## An independent review of the argument

Earlier cancellations are still in history, so a gateway could record each again without a date. That fix needs all of the member's history online, and was not built.
Promise 7 holds without it: a copy of the cancelled request has the old date, and gets `expired_date`. Only a new request with another date, or with none, pays.
