# M3764: a return that named a customer debited a replaced settlement account (fixed)

An independent check confirmed this lead on four real replicas. A payment reached an ordinary account. Its payee then moved a bank code to a new settlement account, and returned the payment with a customer's IBAN
under that code as `debtor`. The replaced account paid. With the move before the original, the current one paid. Both accounts belong to the returning member.

**Cause.** The ledger sees only the bank code and the original's position. It cannot tell a named debtor from the original's creditor, for which [W3013](w3013-mapping-cannot-move.md) requires the account of that position.

| Option | Why not, or why |
|---|---|
| A flag in the return | Gateways of v0.5.0 run under version 6, and take a new encoding for a malformed instruction |
| The gateway signs the settlement account as the debtor | Statements would lose the customer's IBAN, and a gateway of v0.5.0 would take a resend for another return |
| The ledger looks at the original's creditor | It holds no payments |
| **The return omits a field that is redundant** | Every gateway names the payer twice, as the original's member and as the creditor's. Each release decodes a return without the second |

**Fix.** From protocol version 6, a return from a bank code that names no member for its creditor debits the code's current settlement account, and the ledger checks the creditor against the original's member.
A gateway signs that form if `debtor` is a customer's IBAN that differs from the original's creditor. If that creditor is unreadable, any IBAN under its code counts as the same.

**Cost.** Such a return has no `expected_creditor_member` in streams and exports. A gateway of v0.5.0 still signs the other form.

**Tests.** `TestReturnFromANamedCustomerDebitsTheCurrentSettlementAccount`, which was expected to fail, and `TestReturnThatNamesNoMemberDebitsTheCurrentAccountAndCreditsOnlyThePayer`.
Three tests of the ledger signed returns without that member, which no gateway did, and now name it. The checker's model of the ledger has the rule, and its random returns have both forms.
On four real replicas that were upgraded from v0.5.0, a payer's gateway of v0.5.0 delivered such a return with both IBANs, and a payee's answered its resend with the first outcome.

**Independent check.** No find in about 800 random returns on five real replicas, across the upgrade from v0.5.0, moves, key rotations and a takeover, nor in returns between participants. Each changed only the expected
accounts, and no resend paid again, also at a gateway of v0.5.0. After a vote had moved either bank code, no return reached its new owner. One that names another customer under the payee's lost code is now `not_authorized`.
A fourth test of the ledger had silently taken the new rule, and is [restored](../weakened-tests.md).
