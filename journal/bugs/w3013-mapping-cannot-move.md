# W3013: a mapping could not move, a return debited the wrong account, and the listing was cut

Independent tests of the payment semantics, of a bank's workflow and of the core found these on real clusters. The last row is the mapping flood of H3208.

| Symptom | Cause | Fix |
|---|---|---|
| A code that was mapped to an IBAN under it got `bank_code_in_use` at every later mapping, also from its next owner | That account counted as an individual account | In version 6, a mapped code skips that check |
| After a move, a return debited the new settlement account | It names the bank code, which resolved by the current mapping | In version 6, the ledger keeps the replaced accounts for the window, and resolves by the original's position |
| 40,000 mappings of a participant hid another member's from the gateways | The listing was cut at 40,000, and nothing bounded the mappings | Version 6 refuses the 40,001st mapped code, and a member's 257th unassigned one |
| 60 s executed only 131,000 mappings in descending order | Each moved the whole sorted list | In every version, new codes wait in a map until a snapshot or listing merges them. 200,000 take 0.8 s |

The first fix alone would have stranded money. A gateway hid every IBAN under a mapped code, so nobody could have named the old settlement account as a debtor.
The gateway now names that account in public, which needs the [exact digests](x3104-fundings-and-colliding-iban.md).

| Rejected | Why |
|---|---|
| Refuse a mapping to an IBAN under the code | It is the example of v0.5.0's help, and existing mappings would stay stuck |
| Let the gateway find the account of a return | No result names the account, so it would have to search history for the moves |
| Drop the oldest replaced account in place of refusing the 33rd move | A return would debit another account without notice |
| Count the moves of a code across its owners | The previous owner could use them up before the vote |

## What the first fix broke

An independent check of version 6 found both of these.

**A return debited the replaced account, which had not received the payment.** A payer's gateway of v0.5.0 hides that IBAN, so its payment credits the current settlement account. The payee's gateway classified the IBAN again,
and named it in public. After a change of the code's owner, the return was `not_authorized`. A return now hides its debtor whenever the original hid its creditor, unless the caller names the debtor.
The creditor of a return is still classified again: a hidden debtor is more often from before the move, when that account did pay. Test: `TestReturnDebitsTheAccountThatReceivedAPaymentToAHiddenSettlementIBAN`.

**A cluster formed from an export could not repeat a moved mapping.** The export brings the replaced account under a code that is not mapped. If that account is closed, version 6 now admits the first mapping.
Otherwise `export settings` lists it before the current one, and the members repeat the move. Admitting any single account was rejected, because a code's new owner could then divert the payments that
gateways of v0.5.0 make to another member's individual account. Tests: `TestOnlyAccountUnderACodeAllowsItsFirstMappingOnceItIsClosed` and `TestListedSettingsRepeatAMoveFromAnIBANUnderTheCode`.

## A move during a reservation

A payment that is reserved before a move and accepted after it has a position after the move, and a list of such payments could take 65,536 entries for each move. So the acceptance and the return use one rule,
`findReceivingAccount`: the code's account at that position or, if that is another member's, the payee's last one before it. The first fix lacked the second half, so after a change of the code's owner the return was `not_authorized`.
The acceptance also keeps that former mapping for its own window, since a close may lie between the two. Test: `TestPaymentThatWasAcceptedAfterItsCodeChangedOwnerCanBeReturned`.
On four real replicas, an acceptance whose payee had closed that last account gave both sides `account_closed` and refunded the payer, with or without a change of the code's owner. Closing the first account changed nothing.

## What remains

Only programs and rules of v0.5.0 cause these.

- After a move, a payment of a gateway of v0.5.0 to the replaced IBAN reaches the current settlement account, also at another member. The ledger sees only the bank code.
- Moves under version 5 are not known to the ledger, and a cluster that mapped over 40,000 codes under it still lists only the first.

Tests: `internal/payments/ledger/settlementaccounts_test.go`, and the comparison with the checker's ledger. `TestMovedBankCodeKeepsItsMappingUntilTheNewMemberSetsOne` required
`not_authorized` for the previous owner's return, and now requires that it debits that owner's account.
`TestAcceptanceAfterAMoveSettlesWhereItsReturnIsDebited` required that a payment accepted after two moves settled on the account of its reservation, and now requires the payee's last one, which its return debits.

## An independent review of the argument

It holds for a gateway of v0.5.0, whose instruction names only the bank code. The moves under version 5 are in history, so a gateway could find them. That fix was rejected for its cost, and is not impossible.
The listing of version 5 is frozen with its rules.
