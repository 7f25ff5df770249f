# W2007, a part of W3017: the payer sees a false return as a true one (narrowed)

- **Found by** an independent review of suspected bugs, on real processes.
- **Symptom.** A member that signs with the Go packages in place of a gateway settles a second full return of one payment, a return of a larger amount, and one of a payment to a third member.
  The payer's stream shows each with its `original`, like a correct return.
- **Cause.** The ledger holds no payments, so only the returning member's own gateway checks the link. The money is real and is that member's own: no other account is debited.

## Options that were first rejected

The ledger cannot check a link without holding every payment of the window. The payer's gateway could add a mark to the event, which needs three facts.

| Fact | Source | Obstacle |
|---|---|---|
| The original has that ID and amount | The statement index or history, by position | One read for each return, in every stream. The documents of a stream already pay that, and wait 3 s for a pruned block |
| The returning member received it | The same | It may be the successor of the payee. The ledger tells a member only its own predecessors, so a correct return would be marked as false |
| Earlier returns leave enough | None | The index of incoming payments holds no returns. Adding them changes its format and checkpoints, so every member would rebuild it at the upgrade. Without it, each page with a return scans up to a window of incoming payments |

A mark from the first fact alone would make an unmarked return look verified, although the repeated one passes it. A complete fix is possible, with that index and a query for a former member's successor.
It is also a new field of the API, and makes each stream that meets a return wait for an index that may be deferred or take hours, or else report that return as unchecked.
A second review, on paper, tried the ledger again: a sum for each returned original would stop a repeat, but a faulty member could add an entry with every instruction, and a bound would refuse ordinary returns.
A third review looked for a stream that withholds `original` from a false return. Every gateway must deliver the same events, so the verdict must be exact, and it depends on each return since the original.
A gateway that has restored a checkpoint, or whose index a standby of v0.5.0 has continued, has none of those. It must then either stop the stream of real money until it has read up to a window of history, or present
the return unchecked. A faulty member could cause that stop with one return. So a fix needs checkpoints that hold the returns, and thus a protocol version that refuses gateways of v0.5.0.

## Fix

Those reviews required an exact verdict at every gateway. A third value, `unchecked`, removes that need: a return without a warning is verified, and no stream stops.
`statement.ReturnChecker` reads the original by position, takes a successor of the payee from the ledger's list of former members, and adds up the earlier returns.
It finds those by one scan of the member's incoming payments since the original, whose result all streams and statements of the process share in memory. No format or checkpoint changes.

**Cost.** At most one read of the statement index or of history for each received return ([H3823](h3823-scattered-returns-slow-a-stream.md)), and that scan. A check takes at most a second. Checks may use 3 s at once, and then a fifth of a stream's time and 2 ms for each return.
A busy member's returns are therefore `unchecked` for a while after a restart. The log holds a million returns, and 4,096 for one original. A CSV statement has one more column.

**Tests.** `internal/gateway/false_return_test.go`, whose first case was expected to fail.

## Accounts and offline statements

The checker now also requires that a return credits the debtor of its original, and opens either envelope if it hides that IBAN. A bank code, or the IBAN of zeros that v0.5.0 signs, stands for any IBAN under that code,
because the payee may be unable to read the original. The debtor of a return is free.

An offline statement had an empty `return_warning`, which means verified. Its audit now keeps the member's latest 262,144 to 524,288 payments of the window, and gives them to the same checker. An older original is `unchecked`.
Marking every return as `unchecked` was rejected, because the offline statement would then differ from the online one for correct returns too. Spooling the whole window would take eight times the temporary space.

**Cost.** The audit decodes the blocks of the window besides those of the day, and holds those payments in memory.

**Tests.** `TestReturnToAnotherAccountOfThePayerHasAWarning`, which was expected to fail, `TestReturnToAnotherCustomerOfThePayerHasAWarning` and `TestOfflineStatementMarksEachFalseReturn`.

## What remains

A return of a former member's payment is always `unchecked`. Gateways of v0.5.0 give no warning. An export has no column for one, and lists the returns between all members, whose hidden accounts the reader cannot compare.

No rule of the ledger can refuse a false return within a bounded state. After any set of payments in the window, exactly their returns must pass, so the state must tell each such set from every other, and grows with the payments:
a window of 7 days at 40,000 a second has 24 billion. A proof in the return, such as a receipt of the original, shows that the original exists but not that no earlier return does, and is an encoding that gateways of v0.5.0 refuse.
Expected failure: `TestLedgerRefusesARepeatedReturn`.

**Independent check.** No correct return got `unknown_original` on real replicas: about 800 across moves, rotations, instant payments and a takeover, and 105 between the releases of all six protocol versions.
Offline statements equaled online ones, also after pruning, with one exception: offline, a return of a payment of protocol version 1 is `unchecked`, because that payment is in no duplicate window. The manual now says so.
