# W915: the resend of another agent's funding gets `duplicate_id` if an own payment has its ID (open)

- **Found by** an independent test of the clients, by reading, and then shown on real processes.
- **Symptom.** Agent 0 settles funding `x`. Member 1 becomes the agent, and makes a payment `x`. Its resend of the funding gets 409 `duplicate_id`, not the first outcome. The resend moves no money.
  If member 1 has used `x` only for another funding, that one is refused, and the resend gets the first outcome.
- **Cause.** A member's payments and fundings share one space of IDs, and its gateway answers from the outbox before the ledger sees the transfer.
- **Why it is open.** Two promises require different answers to this call. The [API](../../docs/api.md) requires `duplicate_id` for a member's used ID with other content, and
  [clearing](../../docs/clearing.md) the first outcome. With that outcome, one ID of the member would name two settled transfers, and its lookup only one.
  Refusing the payment instead would let an agent use up the IDs of every member. So no change was built.
- **Test.** `TestResentFundingGetsTheFirstOutcomeDespiteAnOwnPaymentWithItsID`, expected to fail. It also requires that no money moves.
