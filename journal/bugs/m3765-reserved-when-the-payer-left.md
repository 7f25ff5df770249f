# M3765: a successor never reported a payment that was reserved when its payer left (fixed where a decision exists)

An independent check confirmed this lead on four real replicas. A participant was removed while its payments were reserved, and its accounts went to a new member. The payee's acceptance then rejected them as `account_blocked`.
At the successor, a resend still got `duplicate_id`, a lookup 503 and a pacs.028 `PDNG`. With the decision before the removal, all three had the outcome. No answer was false.

**Cause.** The [index of a former member](../successor-ids.md#what-remains) ends at its last block, and the decision follows that. A review of the code found the same gap in the index of undated payments, which takes
an outcome from the payer's own record of it. If the payer's gateway stopped before the decision, a settled payment got those answers once its day had left the window.

**Fix.** When a request meets such a reservation, the gateway scans history from its block for the decision. One scan serves all reservations of the former member, ends at the requested decisions, and continues without the request,
which waits 2 s at most and then gets the earlier answer. Reporting a rejection at once was rejected, because it would invent a reason and a position.

**Cost.** That scan, once in each process and only on demand. The result is in memory, and the ledger's limit of one payer's reservations bounds it.

**What remains.** If payer and payee have both left, the ledger refunds the reservation without a decision, so no position exists to report. The scan then reads up to the last block once. Keeping such a reservation for a successor
to release was rejected: without a successor, the settlement agent could never defund its amount.

**Tests.** `TestGatewayReleasesAnInheritedReservation`, whose end was expected to fail, and `TestSuccessorFindsTheDecisionsThatItsPredecessorDidNotRecord`. Expected failure: `TestSuccessorReportsAReservationWhosePayerAndPayeeHaveLeft`.
On five real replicas, the successor reported an acceptance after the removal as `account_blocked` and a release as `expired`, also after its restart.

**Independent check.** On four real replicas, a participant left with six open reservations, dated and undated. Its successor reported each rejection, late acceptance and expiry correctly, also after kills.
