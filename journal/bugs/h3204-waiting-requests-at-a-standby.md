# H3204: requests that waited for a payee blocked a standby

Independent tests of the limits and of the gateway found it. With a payee that did not decide, a member's ordinary payments got 503 at its standby, and the paying session changed hands four times. Twelve waiting batches made other tokens' batches get 503.

**Cause.** A forwarded request held one of the standby's connections to the payer, and its share of the batch budget, until the payee had decided. The wait also counted as a stall of the payer.

**Fix.** Each forwarded request carries a ticket. When it begins to wait for a payee, the payer answers that it is deferred, and continues it without a connection. The standby then frees the connection and the budget, and stops its stall timer.
One long poll collects all deferred responses. The payer repeats a response until the next poll releases it, so a lost poll loses nothing, and a poll also ends the requests whose callers have gone.

| Option | Why not |
|---|---|
| An informational response, and a second pool of connections | Each waiting payment would take two descriptors at the standby and one at the payer, so the payer would reach its connection limit instead |
| The standby sends the request again after the decision | The outcome would count as repeated, and refused rows of a batch could execute |
| HTTP/2 between gateways | It needs another mechanism for the budget and the stall timer, and h2c on loopback |

The first fix missed the lines of a payment stream, which waited in another function. An independent check found seven takeovers with 2,000 such lines. Both entries now share `waitForPayees`.

A waiting request still holds its caller's own connection. If either gateway runs v0.5.0, a request waits as before.

**Tests.** `TestDeferredRequestsHoldNoConnectionAndAreNoStall`, `TestDeferredResponseSurvivesALostPoll`, `TestPayerEndsADeferredRequestWhoseCallerHasGone`, `TestStreamLineThatWaitsForAPayeeHoldsNoConnectionToThePayer` and `TestBatchesThatWaitForAPayeeHoldNoBudgetOfAStandby`.

**Cost.** One goroutine for each forwarded request: on three shared cores, forwarding to an empty endpoint took 48 to 59 µs in place of 38 to 48 µs, in three alternating runs. The poll takes one connection. A response that is ready between two polls waits for up to one round trip between the gateways.

## A deferred request missed the takeover

An independent check found this regression of the fix. The paying gateway lost its replicas, but still answered its standby, whose only request was deferred. The payee accepted, and the payer got 504 at its timeout, 28 s later.
The deferral had stopped the standby's stall timer, and the paying term had no request in flight, so its probes reported no wait.

While a payment waits, the collector now orders a read through the term every 500 ms. If that stalls, the probe reports it, and the standby takes over as it does for a payment.
Timing the collector's failed polls was rejected, because a poll also succeeds at a replica that is cut off, such as the gateway's own.
`TestStandbyTakesOverFromACutOffPayerWhileItsOnlyRequestIsDeferred` shows the fix. In the check's case, the payer got `settled` 1.6 s after the decision. The cost is two ordered reads a second for each member that has a waiting payment.
