# M3764: a return that names a customer debits a replaced settlement account

An independent check confirmed this lead on four real replicas. A payment reached an ordinary account. Its payee then moved a bank code to a new settlement account, and returned the payment with a customer's IBAN
under that code as `debtor`. The replaced account paid. With the move before the original, the current one paid. Both accounts belong to the returning member.

**Cause.** The ledger sees only the bank code and the original's position. It cannot tell a named debtor from the original's creditor, for which [W3013](w3013-mapping-cannot-move.md) requires the account of that position.

**Open.** These fixes were examined on paper.

| Option | Why not |
|---|---|
| A flag in the return | Gateways of v0.5.0 run under version 6, and take a new encoding for a malformed instruction |
| The gateway signs the settlement account as the debtor | Statements would lose the customer's IBAN, and a gateway of v0.5.0 would take a resend for another return |
| The ledger looks at the original's creditor | It holds no payments |

The flag works in a protocol version that refuses gateways of v0.5.0. Expected failure: `TestReturnFromANamedCustomerDebitsTheCurrentSettlementAccount`.
