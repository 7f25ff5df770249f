# Protocol version 5

Version 5 adds [cancellations and refusal records](record-encoding.md), a tighter transfer, deadlines, envelopes, settlement accounts, acceptance, participants and one hash pass.
This page allocates their bytes, and keeps the options that were weighed before they were built. The layouts are in [the ledger](../docs/internals/ledger.md#encoding) and [receipts](../docs/reference/receipt-format.md).
None of the rules has been model-checked, and no cryptographer has reviewed the envelope.

## Rules for every part

- Each rule gets a constant in `ledger/versions.go`. State that starts at the activation is set in `versionMigrations`.
- The transfer layout of version 2 stays valid. Requests in it are in flight at the activation, and a resend is compared by content, never by bytes.
- A test shows that each new first byte is malformed under version 4. The pinned digests of versions 1 to 4 are never updated.
- `PeekCreditorMember` reads only a result's first tag, so that tag must tell whether the payment settled.

| Part | First bytes of instructions | Result tags | Reasons |
|---|---|---|---|
| Cancellations, refusal records, liquidity | `11` to `14` | | 24 |
| Compact transfer, deadline | `60` to `7f`; `19` | | 25 |
| Envelope | `15` to `18` | | 26, 27 |
| Acceptance | `1b` to `1f` | `b0` to `bf` | 28 to 34 |
| Settlement account | `20` | | 35 |
| Participants | | `9d`, `9e` | |
| One hash pass | | `99` | |

## 1. The compact transfer

An IBAN is stored as its country and its BBAN. The country fixes the length, and the check digits are computed. The sizes below were computed before the layout was built.

Mean bytes with the length prefix, computed for 400,000 dated payments from the generator of `bench` with realistic IBANs. Version 4 takes **81.0**.

| Payment | Packed IBANs (chosen) | Account numbers: 3 bytes each and a check of 3 |
|---|---|---|
| No reference | 42.5 | 31.1 |
| Public reference | 71.4 | 60.0 |
| Reference in an envelope: the standard load | 105.2 | 93.8 |
| Instant load, assuming names of 18, addresses of 45 and BICs of 11 bytes | 284 | 273 |

**The earlier figure of 57 bytes was for account numbers, without a date or a check value. They are rejected.** They save 11 bytes, but an instruction would no longer say whom it pays.
Every receipt, statement, stream, audit and comparison of a resend would need a proved directory, and a participant has none. A gateway would need a query for each new creditor.

The rejoin on 60 Mbit/s should still hold. Live traffic is 37 Mbit/s with instructions of 79.3 bytes, so 105.2 make it 45.3, and the spare rate falls from 23 to 14.7 Mbit/s.
The measured 4.2 s for an empty disk then scale to 6.6 s. That is arithmetic, and must be run.

## 2. Deadline

Only [block time](block-time.md) decides whether a payment has [expired](../docs/integrating/deadlines.md), so every replica agrees without a clock of its own.

## 3. Envelope

The [built construction](../docs/reference/receipt-format.md#envelopes) has the overhead of the last two rows below. It differs from the plan in two ways: it uses ChaCha20-Poly1305 under a hash
that commits to the key, and the members' gateway keys in place of a list of encryption keys in the ledger. Using a signing key for both is the point that most needs a review.

| Construction | Overhead, bytes | Standard load, bytes | µs to seal 32 bytes, three runs |
|---|---|---|---|
| AES-GCM, a nonce of 12 and a commitment of 32, with `hkdf.Expand` | 63 | 137.2 | 2.7–3.2 |
| The same with one HMAC state for each pair | 63 | 137.2 | 1.6 |
| AES-CTR and HMAC, with one HMAC state for each pair | 29 | 105.2 | 2.3–2.4 |
| The same with a truncated SHA-256 hash as the tag | 29 | 105.2 | 1.2–1.3 |

GCM's tag does not commit, so it needs both. At 137 bytes, 4.5 Mbit/s would be left for a rejoin, which breaks the promise. The last row is no standard construction.
Padding to 8, 16 or 32 bytes gives 101.8, 105.2 or 107.5. The sizes assume 3 bytes for both key numbers.

## 4. Settlement accounts

A transfer names a [mapped bank code](../docs/integrating/settlement-accounts.md), and the IBAN is in its envelope. A gateway compares a resend on the plaintext, since the form can differ between two attempts.

| Question | Choice | Why |
|---|---|---|
| May a code have both a settlement account and other accounts? | No | A gateway would need a query for each IBAN to choose the form, and that query would disclose the IBAN. The ledger counts each code's accounts, once at the activation |
| May a mapping be removed? | No, only changed | Payments in flight and returns would lose their account, and the ledger cannot tell which IBANs were in use |
| What does a plain IBAN under a mapped code get? | `wrong_envelope_key`, which uses up no ID | `unknown_account` would make a valid payment fail for good because a gateway's cache was a second old. Settling it would let a gateway publish IBANs unnoticed |
| Who signs a mapping? | Any session of the member | It is safe to repeat, and needs no outbox. A delayed copy can restore an earlier mapping to an own account |

## 5. Acceptance

See [reserve, decide, record](acceptance.md). The plan was a short decision that enters the payer's records directly, and was rejected there.

## 6. Participants

Member numbers keep 2 bytes in results and snapshots. The limit rises from 4,096 to 15,024, and the marker of the version 4 cancellation with it.
Results gain the tags `9d` and `9e`, and a day the flag 2. [Participants](participants.md) has the design.

## 7. One hash pass

This part is [built](staged-execution.md). From version 5, a request of at least 8 instructions that are all records of one partition enters that partition's digest as:

```text
group = the first record with an empty instruction, each other result after its size (varint), request digest (32)
```

The first result ends with the trailer `99`, the record count (2 bytes) and the request's header (33), from which the outbox recomputes the request's digest. It is the only
result tag of this part. Any other request is hashed record by record, so a gateway should keep reads out of its requests of payments.

| Rejected | Why |
|---|---|
| Always hash the request's digest | The outbox would have to keep reads, refused transfers and expired partitions |
| A request digest over the hashes of its instructions | Two or three SHA-256 blocks for each instruction, which is the cost to be saved |
