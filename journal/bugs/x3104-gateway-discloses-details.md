# X3104: the gateway disclosed details and account numbers to third members

Found by independent tests of suspected leaks and of a bank's daily use. It includes the IBANs of the wrong length of W3012, and X2023.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The member that a wrong `expected_creditor_member` named read names, addresses and both IBANs | The gateway took the named member for the payee | It finds the owner as for any payment, and encrypts for the payer alone if they differ | `TestOnlyThePayerReadsAPaymentThatNamesAnotherMemberThanTheOwner` |
| A customer's IBAN with one wrong digit, dashes or the prefix `IBAN` was public | Only a valid IBAN can be hidden behind its bank code | The gateway refuses it under a mapped code, and answers a balance read or a funding by itself | `TestMistypedCustomerIBANIsRefusedAndNeverSent` |
| A German IBAN of 21 or 23 characters settled on the settlement account | The ledger checks only the check digits, and that rule is frozen | The same refusal. A saved payment still repeats and can be returned | `TestSavedPaymentToAnIBANOfTheWrongSizeRepeatsAndCanBeReturned` |
| With `read-own`, a payee's stream had its expired reservations | The index holds the end of each reservation for both members | The manual was wrong, and is corrected. The same token has already read the reservation, and needs its end. Omitting it was tried, and broke the client record, in which such a payee never learned the outcome | `TestBothMembersLearnTheFinalOutcomeOfADecision` |
| A refused return from a standby of v0.4.0 left a hash of its reference (X2023) | That standby forwards only the full digest | The paying gateway serves no such standby under version 5 since W3007 | That of W3007 |

**Cost.** The first payment to an account without a bank code now takes a query even if it names its member. A mistyped IBAN under a mapped code gets 409 and uses up no ID, where it got 200 and `rejected`.

**A mistake in the first fix.** It answered at once, without a refusal record. An independent check showed that a mistyped resend of a pending payment then got `rejected` although the ID settled, and that such a payment could never be cancelled. The refusal now takes the path of every other refusal, and its cancellation is `rejected` (`TestMistypedIBANIsNoRejectionOfAnIDThatSettles`, `TestCancellationOfAPaymentWithAMistypedIBANReportsThatItIsUnpaid`).

**A second mistake.** The refusal went by the text alone, so a mapping froze an open account such as `DE45100000770000000004-FEE` for ever. An independent check of the fixes
found that. Before it refuses, the gateway now orders a read and queries the digests of all such accounts under the bank code, so the replicas learn only that code. An account that it has found
costs no further query. If replicas of v0.5.0 answer or the list is truncated, it sends the ID as v0.5.0 did, because frozen money is worse than the leak. Each replica scans its accounts once, at the first
such query. The tests are `TestAccountWhoseIDResemblesAnIBANStaysUsableUnderAMappedCode` and `TestOnlyACompleteListingRefusesAnIDThatResemblesAnIBAN`.

A gateway of v0.5.0 can open such an account after a refusal, so not every refusal is permanent any more. A cancellation stays `rejected` if the ID has the format of an IBAN, or is the creditor of a payment that
names no member, and is otherwise `unknown`. The refusal still has no pin, since its record cannot hold a digest of the account. If the account is opened between two attempts of a batch, the row therefore executes once,
but after later rows (`TestRetryOfABatchKeepsTheRefusalOfAnAccountThatIsOpenedMeanwhile`, an expected failure).

A further check cancelled a payment to an IBAN of the wrong length, which a gateway of v0.5.0 then paid. That cancellation is now `unknown` (`TestCancellationIsUncertainIfAGatewayOfV050WouldPayTheIBAN`).

**Rejected.** Sending a placeholder in place of the mistyped IBAN would have kept the old answer, but lookups and exports would then show an account that nobody named. A 400 would refuse a whole batch for one row.

**Limit.** An IBAN whose bank code is itself mistyped, or is not mapped yet, is public. A gateway of v0.5.0 still pays an IBAN of the wrong length, also after an upgraded gateway of its member has refused it.

## An independent review of the argument

It holds for what a gateway of v0.5.0 does itself. The order of the batch is no impossibility: it needs a refusal record that identifies the row without disclosing its account. The row executes once in any case.
