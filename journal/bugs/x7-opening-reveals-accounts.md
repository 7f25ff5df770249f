# Opening an account revealed other members' IBANs

An independent test of clearing found it. A token without `read-all` opened two IBANs under another member's bank code, and got `account_exists` for one and
`bank_code_not_owned` for the other, with no side effect.

The ledger checked existence first. From protocol version 4, an ID that the member could not open anyway gets that reason, unless the account is its own.
Rewriting the answer in the gateway was the first idea, but a gateway does not know who owns a bank code.

An ID that the member may open, such as one that is not an IBAN, must still be refused if it is taken. Probing a free one opens it and uses the quota.
Reads and status changes already hid the difference.

The fix costs nothing. `TestOpeningRevealsNoAccountUnderAForeignBankCode` shows the old and the new rule.

**Independent check.** On a running cluster, an existing and a free IBAN under a foreign bank code got the same answer, and own IBANs still opened. No existing test changed.
