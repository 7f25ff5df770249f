# W3017: five cases in which a promise holds only under a condition

An independent test of suspected losses and wrong answers showed each case on real processes of v0.5.0, whose README stated none of the conditions.
One half of one case is fixed. For the rest, "tried" mostly means that the options were worked through on paper: no prototype was built unless a section says so.

| Case | State | Expected failure |
|---|---|---|
| A dated ID pays again after the window (W2001) | No fix with bounded storage | `TestDatedIDDoesNotPayAgainAfterTheWindow` |
| A copy without a fencing token passes a final answer | Fixed for a cancellation's 409. No fix with bounded storage for a 404 | `TestCopyWithoutATokenStaysStoppedAfterA404` |
| A member signs false returns (W2007) | The payer's gateway marks them. The ledger cannot refuse them with bounded storage | `TestLedgerRefusesARepeatedReturn` |
| A padded ID pays again at a gateway of v0.4.0 | No fix before the activation of version 5 | `TestPaddedIDDoesNotPayAgainAtAGatewayOfV040` |
| The settlement agent can empty any account | Intended, and no bug | None |

## A dated ID pays again after the window

The identical resend gets `expired_date` for ever. With a later date or none, the ID is a new payment once the outbox has dropped the partition of its first date.

[W20](w20-identifiers-that-are-not-held.md) shows that no bounded state can refuse it, and why a filter fails. Keeping every ID is possible at a cost that grows without end,
and a rebuild would then need all history online. It would also refuse a program that restarts its numbering, which the manual has allowed since dates exist, and whose request has the same bytes.

What is left is a choice of the caller: a payment without a date holds its ID for ever. The same was [done for cancellations](w2002-cancelled-id-expires.md), which are rare.

**An independent review** confirmed the argument. It needs either premise alone: bounded storage, or the documented reuse of an ID after the window. Promise 6 covers only a resend with the same date, which is refused for ever.

## A copy without a fencing token passes a final answer

A 404 or a refusal is ordered as a record, which stops earlier copies of the request. A copy with a fencing token is stopped by the token's age too. One without it passes once the record has left the window,
so it must be delayed by more than the window.

The record of a cancellation's 409 `future_date` expired before the payment's date came. The gateway now writes it without a date, which [fixes that half](w2002-cancelled-id-expires.md).

| Option for the 404 | Why not |
|---|---|
| A record that never expires | Any token that may look payments up could grow the outbox without bound, and each such block would have to stay online |
| Refuse every request without a token | It breaks each plain HTTP caller. Redirecting each to an address with a token doubles its round trips, and breaks those that follow no redirect |
| Tell the copy from a new request | [Both have the same bytes](w1-payment-after-not-found.md#what-no-gateway-can-decide), and the new one must pay |

A payment's `future_date` and a status change fence such a copy for only one window too. Their expected failures are `TestCopyWithoutATokenStaysStoppedAfterAFutureDate` and
`TestCopyOfAStatusChangeWithoutATokenStaysStoppedAfterALaterChange`.

A caller avoids it by sending the fencing token, as `paymentclient` does, or a date, since a copy with an expired date is refused.

## A member signs false returns

The ledger holds no payments, so only the returning member's gateway checks a return against its original. A member that signs without one spends only its own money, but the payer's stream shows the false link as a fact.

[W2007](w2007-false-returns.md) has the options, and the mark that the payer's gateway now gives such a return.

## A padded ID pays again at a gateway of v0.4.0

v0.4.0 saved `"ORD-7  "` as it came. Later gateways [also index it under its clean spelling](../identifiers.md), but one of v0.4.0 that takes over does not, and signs `"ORD-7"` as a new payment.

| Option | Why not |
|---|---|
| Change the gateway | The one that signs is released code, and runs while the upgraded one is down |
| Refuse the payment in the ledger | The ledger holds no payment IDs, and the rules of version 4 cannot change |
| Have the upgraded gateway record the clean spelling in advance | It would order a record for each unclean ID of the outbox. The old gateway would then report that record's outcome, such as `cancelled`, for a payment that settled |
| Refuse gateways of v0.4.0 at once | That ends the rolling upgrade, and the way back |

The case ends with the activation of version 5, from which replicas refuse such a gateway. Until then, upgrade all of a member's gateways together, or resend an ID in its first spelling.

## The settlement agent can empty any account

A defunding needs only the agent's signature, whoever owns the account. A faulty agent can thus destroy any balance, and fund its own account, although a faulty member is otherwise limited to its own money.

| Option | Verdict |
|---|---|
| A check in the agent's gateway | No. A faulty agent signs without it |
| Allow a defunding only from the agent's own accounts, to which a member first pays | It needs no new instruction, and protects other members' balances. It is a new rule of the ledger, and ends the documented withdrawal from a member's account, so every agent's programs would change |
| A consent of the owner, for each defunding or as a limit | It keeps that withdrawal, and needs a new instruction, a new reason and an API |

**This is the specified behavior.** The list of promises says that only the owner debits an account "except defunding", and that only the agent defunds, subject to the account's blocks. The manual promises that the agent
defunds a member's account at a withdrawal, also a former member's, and the motion that names an agent tells the voters that it can take money from any member's account. The finding was that two pages lacked the exception, and both now state it.
Either of the last two options would break those promises for every agent's programs, so it is a new feature. The expected failure asserted the opposite of the specification, and
`TestOnlyTheAgentDefundsAnotherMembersAccountUnlessItsOwnerHasBlockedIt` replaces it.

Neither option stops an agent from creating money, which only the members' reconciliation with the outside can detect.
Today an owner can block the debits of an account, which binds the agent too, and the voters can replace the agent. Every defunding is in the history under the agent's signature.
