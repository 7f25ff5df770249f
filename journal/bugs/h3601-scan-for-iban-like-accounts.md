# H3601: the first mistyped IBAN pauses execution

- **Found by** an independent check of the fix of [X3104](x3104-gateway-discloses-details.md).
- **Symptom.** Other members' payments paused for 1.0 and 1.5 s with 30 million accounts on shared cores, and for 0.02 s with 3 million.
- **Cause.** A replica lists the accounts whose IDs resemble an IBAN at the first query for them, under the ledger's lock.
- **Fix.** Once a bank code is mapped, each window of execution scans 4,096 accounts, so 30 million are done after about 7,300 blocks. A query before that scans the rest,
  which for all 30 million takes 0.20 s on four cores instead of 0.47 s. Scanning during the load would have lengthened every rejoin.
- **The rest of the fix.** That query still paused execution for those 0.20 s. It now scans about a million IBANs, a thirtieth of that, and is refused while accounts remain. The gateway repeats it after 20 ms.
  A goroutine in the ledger was rejected, because an application has no lifetime that could end it.
- **Cost.** In that time after a start, the mistyped payment and those that are sealed with it wait for up to 30 queries of each of f+1 replicas. That is an estimated 1 to 4 s with 30 million accounts, and was not measured.
- **Tests.** `TestWindowsIndexIBANLikeAccountsBeforeTheFirstQuery`, `TestQueryForIBANLikeAccountsScansABoundedPart` and `TestOnlyACompleteListingRefusesAnIDThatResemblesAnIBAN`.
- **Independent check.** The three tests fail, in this order, without the scan in windows, without the bound on a query, and without the gateway's repeat.
