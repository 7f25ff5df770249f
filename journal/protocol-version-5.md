# The rest of protocol version 5

Cancellations and refusal records are [built](record-encoding.md). This page fixes the bytes of what is not: a tighter transfer, deadlines, envelopes,
settlement accounts, acceptance, participants and one hash pass. Sizes and times are measured where it says so. The rules are a paper design: nothing below has been
model-checked, and nobody has reviewed the encryption.

## Rules for every part

- Each rule gets a constant in `ledger/versions.go`, and each snapshot section follows the version byte, in the order of this page. State that starts at the activation is set in `versionMigrations`.
- The transfer layout of version 2 stays valid. Requests in it are in flight at the activation, and a resend is compared by content, never by bytes.
- A test shows that each new first byte is malformed under version 4. The pinned digests of versions 1 to 4 are never updated.
- `PeekCreditorMember` reads only a result's first tag, so that tag must tell whether the payment settled.

| First byte | Instruction | | Result tag | Field | | Reason | Name | Uses up the ID |
|---|---|---|---|---|---|---|---|---|
| `14` | Set envelope key | | `94` | Is reserved | | 25 | `expired` | Yes |
| `15` | Read envelope key | | `95` | Payer, in a final outcome | | 26 | `wrong_envelope_key` | No |
| `16` | Read owner | | `96` | The payee's reason code | | 27 | `rejected_by_payee` | Yes |
| `17` | Set settlement account | | `97` | Envelope key number | | 28 | `payee_offline` | Yes |
| `18` | Set acceptance mode | | `98` | Reserved amount | | 29 | `reservation_limit` | Yes |
| `19` | Decide | | `99` to `9d` | Request header | | 30 | `not_reserved` | |
| `1a` | Release | | | | | 31 | `invalid_deadline` | Yes |
| `1b` | Read incoming partition | | | | | | | |
| `1c` | Read position | | | | | | | |
| `60` to `7f` | Compact transfer | | | | | | | |

## 1. The compact transfer

```text
transfer = 60 + flags, [second flags], amount (varint), ID, debtor, creditor, flagged fields in order, tail
flags         01 date (2)   02 the ID is a UUID of 16 bytes, with no form byte   04 the tail is an envelope, not a reference
              08 deadline (6)   10 second flags follow, and are not 0
second flags  01 creditor's member (varint)   02 UETR   04 EndToEndId   08 InstrId   10 TxId   20 debtor's spelling
              40 requires acceptance   80 must be 0
```

The prefixes `41` to `43` for purposes and `11` for a cancellation precede it as they precede the old layout. Identifiers keep their forms. An account takes the first of these that fits:

| First byte | Then | For |
|---|---|---|
| c, below `70` | The BBAN as a number | A valid IBAN of country c whose BBAN has only digits |
| `70` + c | The count of leading characters through the last letter (1 byte), those at 6 bits each, the remaining digits as a number | Any other valid IBAN of a listed country |
| `e0` | Size, bank code | A [settlement account](#4-settlement-accounts) |
| `e1` | An identifier | Anything else |

c indexes a frozen list: the countries of `ibanFormats` in alphabetical order, then `ZZ` with 22 characters. The country fixes the length, and the check digits are computed.
A number is split into groups of up to 19 digits, each in the fewest bytes that hold all its values. The ledger should key its account index by these bytes, so that execution never unpacks an IBAN.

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

`expires_at` is 6 bytes of Unix milliseconds. A gateway rounds a finer time down. The ledger checks it after the checks that use up no ID, and before `invalid_amount`:
if the block's time is after it, the result is `expired`. A cancellation ignores it.

A gateway that finds an unsigned payment past its deadline simply signs it. Only block time decides, so no second instruction is needed.

## 3. Envelope

```text
envelope   = sender's key number (varint), recipient's key number (varint), salt (6), ciphertext, tag (20)
plaintext  = fields, then zeros up to a multiple of 16 bytes, or of 64 if it has any field but the reference
fields     = the reference, then each other detail as its number (1 byte, 01 to 1f) and its text, in ascending order
pair key   = HKDF-Extract(cluster ID, X25519(sender, recipient) | both public keys)
K          = HKDF-Expand(pair key, the transfer from its purpose through the salt, 32)
ciphertext = AES-CTR with the key K[0:16] and a zero counter
tag        = HMAC-SHA-256(K[16:32], K[0:16] | the transfer through the ciphertext), truncated
```

Text has no control characters, so a field needs no size. The details are 01 and 02 names, 03 and 04 addresses, 05 and 06 BICs, 07 purpose code, 08 and 09 the IBANs behind
settlement accounts, and 0a a return's digest of its request; the debtor's comes first. The plaintext has at most 2,048 bytes. A payment without details has no envelope.

- **K** is what a receipt discloses. It depends on the payment's ID and all public fields, so the random salt only separates two attempts that differ in nothing but their details.
- **The tag** covers all of K, so it commits to the key: a second plaintext is a collision of 160 bits.
- **Key numbers** index one append-only list in the ledger, of member and public key. The ledger refuses with `wrong_envelope_key` unless the recipient's number is the current one of the creditor's owner, and its result then names that number.
  It checks this only for a transfer that would otherwise settle or be reserved. Number 0 means no recipient: the envelope is sealed to the sender alone. That serves a cancellation and an unknown creditor.
- **A payee without a key** must still be paid after the activation. Its gateway key is in the epoch's configuration, so the migration lists the X25519 form of each, and `14` replaces it with a derived one. Using a signing key for both is the point that most needs the review.

| Instruction | Bytes |
|---|---|
| Set envelope key | `14`, the current key number (varint), public key (32), the previous secret encrypted under the new one (48) or nothing. It needs the paying session |
| Read envelope key | `15`, key number (varint). A query, which returns the list's entry |
| Read owner | `16`, account. The result has the owner and its key number |

| Construction | Overhead, bytes | Standard load, bytes | µs to seal 32 bytes, three runs |
|---|---|---|---|
| AES-GCM, a nonce of 12 and a commitment of 32, with `hkdf.Expand` | 63 | 137.2 | 2.7–3.2 |
| The same with one HMAC state for each pair | 63 | 137.2 | 1.6 |
| **AES-CTR and HMAC, with one HMAC state for each pair** | 29 | 105.2 | 2.3–2.4 |
| The same with a truncated SHA-256 hash as the tag | 29 | 105.2 | 1.2–1.3 |

GCM's tag does not commit, so it needs both. At 137 bytes, 4.5 Mbit/s would be left for a rejoin, which breaks the promise. The last row is no standard construction.
Padding to 8, 16 or 32 bytes gives 101.8, 105.2 or 107.5. The sizes assume 3 bytes for both key numbers.

## 4. Settlement accounts

`17`, size, bank code, account maps a code of the signing member to one of its accounts, and an empty account removes the mapping. It needs the paying session, and is refused
while another account has that code. Opening an account under a mapped code is refused. The ledger therefore counts the accounts of each code, which the migration does once.

A transfer with the form `e0` resolves to the mapped account, and is `unknown_account` without one. A gateway learns from read owner which form to use. It must compare a resend
on the IBANs of the plaintext, since the form can differ between two attempts.

## 5. Acceptance

`18`, mode (1 byte: 0 automatic, 1 manual, 2 offline). A transfer that requires acceptance needs a deadline at most 60 s after its block, or is `invalid_deadline`. It passes every check of a payment first.
Then an automatic payee settles it, an offline one gets `payee_offline`, and for a manual one the ledger debits the payer and **reserves** the amount. That result is recorded, with tag `94`.
It is not final, so `Result.IsFinalFor` and `PeekCreditorMember` must exclude it: give it the first tag `94`.

| Instruction | Bytes | Signer |
|---|---|---|
| Decide | `19`, sequence and index (varints), accept (1 byte), reason code (0 or 4 bytes) | Any session of the payee |
| Release | `1a`, sequence and index | Any member, once the block's time is after the deadline. The payer's gateway sends it, and the payee's a second later |

A decision after the deadline releases with `expired`. For a position without a reservation both get `not_reserved`, and the gateway answers from its records.
The instruction that ends a reservation is the **final outcome**. It is added to the payer's partition that holds the reservation, so that both expire together, and to the payee's incoming partition.
The outbox indexes it under `GetPositionKey`. Its block must be linked from the payer's history, although another member's key signed it.

| Event during a reservation | Rule |
|---|---|
| The day closes | The amount stays in the payer's closing balance, and is turnover of the day on which it settles |
| Either account is blocked | The debit has happened. An acceptance is `account_blocked` if credits are now blocked. A release always succeeds |
| An account is to be closed | `account_not_empty` for the debtor. An acceptance for a closed creditor is `account_closed` |
| A member is removed | Nothing changes: others release. An acceptance by a former member is impossible |

A reservation takes 40 bytes in a snapshot: position 12, accounts 8, amount 8, deadline 6, members 4 and partition 2. A payer with a replica may have 2^20 divided by the number of such members.
That is 33,825 with 31 members and 42 MB if all are full. The busiest firm needs about 4,300 under the instant load: 11,600 a second for 0.3 s, and 1% of them for 7 s.
A participant's limit is 256 unless a motion raises it, which adds up to 10 MB for 1,000 of them.

## 6. Participants

Member numbers keep 2 bytes in results and snapshots, and `maxMemberCount` rises from 4,096 to 15,000. **That change must also widen the marker of the version 4 cancellation:**
`AppendCancellation` sends a payment that names a member from 4,096 on unchanged, because it cannot settle today.

Each member gains **incoming partitions**, one for each business day of the window: the count and digest of the records that credit it, reserve for it or end a reservation for it, and the last block with one.
`1b`, first date (2 bytes) reads them as `07` reads the others. This hashes each payment a second time, so it is kept only for members without a replica.
Day totals become a sorted list of the pairs with turnover.

## 7. One hash pass

A payment is hashed for its request's signature, and again for its partition's digest. A prototype that reused the request's digest took 450 ns a payment instead of 598.

The outbox must still recompute a partition's digest from that partition's records alone. So the short form applies only to a request of at least 4 instructions that are all recorded in one partition:

```text
group = 00, sequence, first index and count (varints), time (8), each result after its size (varint), request digest (32)
```

No record begins with 00, since no sequence is 0. The first result of a group has the request's key, session, number, acknowledgment and payload size under the tags `99` to `9d`,
and its instruction count as the payment count. That is about 25 bytes, and results already reach the outbox by every path. A summary then rebuilds the request's digest from the instructions as they arrive,
and must store that hash state and the remaining count, because a commit can end inside a group. Any other request is hashed record by record, as today.

A gateway should therefore keep reads out of its requests of payments. `application.Request` needs the digest and the two numbers.

| Rejected | Why |
|---|---|
| Always hash the request's digest | The outbox would have to keep reads, refused transfers and expired partitions |
| A request digest over the hashes of its instructions | Two or three SHA-256 blocks for each instruction, which is the cost to be saved |

## Order of work

The compact transfer comes first, since it defines the fields of parts 2 to 5. Those four then touch separate files, except that settlement accounts need the envelope.
Participants need only acceptance's rule for incoming partitions. The hash pass belongs with staged execution, which has a request's results before it writes any.
