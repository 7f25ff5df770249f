# H3601: the first mistyped IBAN pauses execution

- **Found by** an independent check of the fix of [X3104](x3104-gateway-discloses-details.md).
- **Symptom.** Other members' payments paused for 1.0 and 1.5 s with 30 million accounts on shared cores, and for 0.02 s with 3 million.
- **Cause.** A replica lists the accounts whose IDs resemble an IBAN at the first query for them, under the ledger's lock.
- **State.** Open. The list could be built while the accounts are loaded, or in parts. No test shows it, because it needs tens of millions of accounts.
