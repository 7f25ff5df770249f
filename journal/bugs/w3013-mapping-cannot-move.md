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

## What remains

- A payment that is reserved before a move and accepted after it has a position after the move. It now settles on the new account if that is the payee's, since a list of such
  payments could take 65,536 entries for each move. If the code has changed its owner, it stays with its payee, whose return is `not_authorized` unless it names the debtor.
- Moves under version 5 are not known to the ledger, and a cluster that mapped over 40,000 codes under it still lists only the first.

Tests: `internal/payments/ledger/settlementaccounts_test.go`, and the comparison with the checker's ledger. `TestMovedBankCodeKeepsItsMappingUntilTheNewMemberSetsOne` required
`not_authorized` for the previous owner's return, and now requires that it debits that owner's account.
