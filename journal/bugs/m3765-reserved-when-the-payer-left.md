# M3765: a successor never reports a payment that was reserved when its payer left

An independent check confirmed this lead on four real replicas. A participant was removed while its payments were reserved, and its accounts went to a new member. The payee's acceptance then rejected them as `account_blocked`.
At the successor, a resend still got `duplicate_id`, a lookup 503 and a pacs.028 `PDNG`. With the decision before the removal, all three had the outcome. No answer is false, and such a payment never settles.

**Cause.** The [index of a former member](../successor-ids.md#what-remains) ends at its last block, and the decision follows that.

**Open.** No fix was built. Reporting a rejection at once would invent its reason and position. The index could read on until each of its reservations has a decision, but the ledger refunds some without one, so that needs a bound.

Expected failure: the end of `TestGatewayReleasesAnInheritedReservation`.
