# Protocol version 6

Version 6 fixes rules of the ledger. Each has a constant in `ledger/versions.go`, a counterpart in the checker's ledger, and a file in `bugs/`.

| Rule | Bug |
|---|---|
| A mapping can always move, a return debits the account that received its original, and mappings are limited | [W3013](bugs/w3013-mapping-cannot-move.md) |
| Of two settings that read the same block, the second undoes nothing | [W3502](bugs/w3502-late-copy-of-a-setting.md) |
| A partition is kept for the window after the decisions on its reservations | [W3008](bugs/w3008-day-of-a-reservation.md) |
| A cancellation is undated | [W2002](bugs/w2002-cancelled-id-expires.md) |
| An envelope must be for the payee's latest key | [X3103](bugs/x3103-ledger-accepts-retired-key.md) |
| A participant learns nothing about fundings, and a query lists digests of accounts | [X3104](bugs/x3104-fundings-and-colliding-iban.md) |
| A rotation has a reserve of tokens, which no client or gateway key can use up | [X3108](bugs/x3108-gateway-key-blocks-rotation.md) |
| An admission of participants carries their key proofs | [X2028](bugs/x2028-foreign-key-admitted.md) |
| The ledger holds each member's latest revocations of tokens | [X3106](bugs/x3106-revocations-are-ordered.md) |
| An agent that has searched history passes the filters of evicted dated fundings | [W2009](bugs/w2009-false-positives-of-the-eviction-filter.md) |
| Links are masked | [W1790](bugs/w1790-link-shows-a-block.md) |
| A deadline may be 70 s after block time | [W3014](bugs/w3014-deadlines-and-block-time.md) |
| A new owner releases inherited reservations, and the ledger those whose record has expired | [H3206](bugs/h3206-inherited-reservation.md) |
| A payment or cancellation whose debtor belongs to a former member gets `duplicate_id`, and uses up no ID | [W3003](bugs/w3003-successor-pays-again.md) |
| A reassignment stops the new owner's paying session | [W3003](successor-ids.md) |

## Gateways of v0.5.0 keep running

Version 5 added encodings, so replicas refuse the gateways of v0.4.0 under it. The last voter or a vote chooses the moment of an activation, and up to 14,000 participants have no say in it.
Version 6 therefore adds no instruction, reason or field of a result. Each rule uses an answer that a gateway of v0.5.0 already handles: an undated record of a dated transfer as for a return of version 2,
`wrong_envelope_key` as for a participant's rotation, and the cutoff of read payer, whose result has the common cutoff in a field that such a gateway ignores there. The new queries are never sent by such a gateway. Only snapshots, which no gateway reads, gain four lists and a key.

Two differences remain at such a gateway. It takes a replaced settlement account that is an IBAN under its code for a customer, and it reports `account_limit` of a mapping as `unknown_account`.

## How version 5 is pinned

The digests of `TestVersion5KeepsItsResultsAndSnapshots` and `TestVersion5ExecutesAsItsRelease` were computed in a checkout of 2b459886. The first history has reservations, mappings, envelopes,
cancellations, participants, a new key and a reassignment. The stored clusters of v0.5.0 first took 16 MB, because their long references are now encrypted and no longer compress. With one such reference
in each file and smaller segments they take 1.5 MB, and still have pruned history.

## Cost

`BenchmarkCostPerWeight` ran three times each, alternately, on four busy cores. These are the lowest and highest milliseconds for a full quota, and all ranges but the last overlap.

| Load | v0.5.0, version 5 | Version 6 |
|---|---|---|
| Transfers | 3.5–5.5 | 3.0–4.2 |
| Reservations | 10.1–12.2 | 11.7–13.8 |
| Acceptances | 22.3–23.8 | 19.3–28.1 |
| Mappings | 19.7–23.0 | 23.4–30.7 |
