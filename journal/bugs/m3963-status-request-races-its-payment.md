# M3963: a pacs.028 that raced its payment got `PDNG` with a mismatch

- **Found by** a reading of the code, as a lead. It repeated in 20 of 20 runs with the payment held between the two searches.
- **Cause.** A request with a UETR and a `TxId` is searched by the first, and then by the second among the payments without a UETR. A payment that executed between the two was in neither result.
  The request then got `AG09` as of its start or, if `OrgnlMsgId` was the payment's ID, `PDNG` with a mismatch that did not exist.
- **Fix.** The second search also accepts the stated UETR.
- **Test.** `TestStatusRequestFindsAPaymentThatExecutesBetweenItsSearches`.
- **Not changed.** A payment that is queued at the instant of a search gets a plain `PDNG`, which is true. One that arrives in the microseconds after the last search can still get the mismatch; 360 races of a pacs.008 showed none.
- **Independent check.** No find on real processes: 240 races gave no mismatch, as before the fix, and 18 kinds of request about a return with the `TxId` of its original got the same answers as before.
