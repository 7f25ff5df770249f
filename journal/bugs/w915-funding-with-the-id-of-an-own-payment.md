# W915: the resend of another agent's funding gets `duplicate_id` if an own payment has its ID

- **Found by** an independent test of the clients, by reading, and then shown on real processes.
- **Symptom.** Agent 0 settles funding `x`. Member 1 becomes the agent, and makes a payment `x`. Its resend of the funding gets 409 `duplicate_id`, not the first outcome. The resend moves no money.
  If member 1 has used `x` only for another funding, that one is refused, and the resend gets the first outcome.
- **Cause.** A member's payments and fundings share one space of IDs, and its gateway answers from the outbox before the ledger sees the transfer.
- **Why v0.4.0 left it open.** Two promises meet here: `duplicate_id` for a member's used ID with other content, and the first outcome for a resent funding.
  Refusing the payment instead would let an agent use up the IDs of every member.
- **Fix.** The first outcome wins, because `duplicate_id` invites a second funding under a new ID. The funding stays the other agent's, so the member's lookup still finds only its own payment.
  Before it answers `duplicate_id` to a funding or defunding, the gateway orders the read `KindFindLiquidity`. That needs protocol version 5: under version 4, only signing
  the transfer asks the ledger, and that would execute a new one.
- **Test.** `TestResentFundingGetsTheFirstOutcomeDespiteAnOwnPaymentWithItsID`.
