# W3006: a refusal that used up nothing was presented as a final outcome

Independent tests of the gateway and of a bank's workflows found these cases. W2008 and W1002 are two of them.

| Case | Before | Now |
|---|---|---|
| The cancellation of a return whose original has not arrived, or of a payment with a future date | `rejected`. `cancel` exited with 0, and a waiting `submit` then settled the return | `unknown`, exit code 1, and `ErrOutcomeUnknown` |
| A settled ID that is resent with other content (W2008) | `rejected`, with HTTP status 200 in a batch, `RJCT` in a pacs.002 and exit code 0. A retry under a new ID paid twice | `unknown`, `PDNG` with AM05, and exit code 1 |
| An equal order under a `NULL` that v0.4.0 has saved (W1002) | `settled`, and nothing was paid | `unknown` and `duplicate_id`, unless a UETR shows that it is the same payment |
| An own row of another member's export | `rejected`, because the row lacks its private details | It is looked up, and gets its first outcome |

**Cause.** The status came from the reason alone, and each command had a list of its own of the reasons that it distrusted.

**Fix.** `api.Outcome.IsFinal` and `ApplyFinalityRule` decide it. The gateway applies the rule to every submitted payment, so earlier clients are protected too.
The Go clients apply it where they decode an outcome, so they are protected from an earlier gateway. The commands only count statuses.

A payment's other refusals, such as `future_date`, stay `rejected`: nothing was paid under the ID, a record stops the earlier requests, and so a new ID pays once.

**Rejected.** Letting the cancellation of an unresolved return use up its ID. The ledger's record of a return needs an original, which would have to be invented.
Reporting `rejected` if the holder of a duplicate's ID was rejected is also true, but a client could not apply that rule to an earlier gateway's response.

**Tests.** `TestRefusalThatProvesNothingIsUnknown`, `TestCancelGivesUpOnlyThePaymentsWithoutAnOutcome`, `TestCancellationPassesTheChecksOfItsPayment`,
`TestIDsThatAReleaseSavedRepeatInBothSpellings` and `TestThirdMemberFindsNoPrivateText`.

**Cost.** The rerun of a file that v0.4.0 paid with a `NULL` row exits with 1. A sealed row needs the scope `read-own`.
