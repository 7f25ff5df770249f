# A cut-off standby answered with an expired payment

Reproduced by an independent test with business days of 5 s. A standby that reached nobody answered a lookup with a rejected payment,
although its ID had expired and a new payment had settled under it.

If the payer did not answer within 1 s, a standby reported a dated record that was less than 20 hours old by its own clock. That assumed days of 24 hours and a correct clock.
Scaling the 20 hours would have left the clock, so the fallback is gone: only the payer reports a dated record in a lookup.

The same mistake was in two more places. The payer also counted 20 hours for a day since its last ordered read; it now uses the cluster's day length, on its monotonic clock.
And a superseded payer answered 202 for a payment that its successor had settled. A 202 now follows an ordered read that shows the payer's generation. That read uses a
session of its own, because the pending payment may block the paying one.

The cost is availability. A gateway that reaches no payer answers 503 for a dated payment, and without a quorum a pending one is 503 instead of 202.
Undated records and repeats of a known payment need no payer, as before.

`TestCutOffStandbyDoesNotAnswerWithAnExpiredPayment` and `TestSupersededGatewayDoesNotReportASettledPaymentAsPending` fail without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
