# Private details

## Problem

Every member could export every other member's references (X1010), and a pacs.008 lost its names and addresses. [privacy.md](../docs/integrating/privacy.md) describes what was built.
The budget was 15% more CPU time for the standard load, no further round trip for a typical payment, and no new key file.

## Cost

| Measure | Before | After |
|---|---|---|
| Mean instruction of the standard load, dated, 31 members; 92% have a reference | 80.3 bytes | 104.1 |
| The same with a deadline, names of 18, addresses of 45 and BICs of 11 bytes | | 279.1 |
| CPU time of four replicas with their gateways for one payment at 40,000/s, three alternating runs | 77.4, 76.1, 79.5 µs | 82.0, 81.6, 81.0 |
| The same at 10,000/s, two runs | 120.9, 125.3 µs | 130.4, 136.2 |
| p50 at 40,000/s, where the four shared cores were over 80% busy | 16.2, 11.4, 11.8 ms | 20.2, 14.4, 16.1 |
| p50 at 10,000/s | 6.0, 6.6 ms | 6.5, 6.5 |
| Sealing / decoding and opening a reference of 31 bytes (`BenchmarkEnvelope`) | | 1.1 / 1.2 µs |

The runs compare afab19fe with its parent: `bench --gateways` for 15 s with 100 payments a call, 3 million realistic accounts, data on tmpfs, and user plus system time of the replica processes.
So envelopes cost 5% at the standard rate and 8% at a quarter of it. **31 replicas were not run.** Two measurements were worthless: seven replicas saturated the cores, so both builds showed 91 µs,
and the growth of a data directory shows only its preallocated segments.

The instruction's 24 further bytes are 7.6 Mbit/s at 40,000/s. The scenario `link-60-mbit` signs its load directly, so I ran it with 4 replicas at 52,000/s, which has as many payload bytes.
The capped replica rejoined in 1.4, 1.2 and 2.1 s. With 31 replicas, votes take about 11 Mbit/s of that link; by the formula of the sizing page, the promise then holds with nothing to spare.

## Cipher

| Option | Result |
|---|---|
| AES-GCM with a nonce and a separate commitment to the key | 63 bytes of overhead, too many for that link |
| AES-CTR and a truncated HMAC | 29 bytes, 2.3 µs in a prototype, and no AEAD |
| **ChaCha20-Poly1305, whose tag is hashed with the key and the header** | 28 bytes and 1.1 µs. A key for each payment costs no key schedule. The hash commits to the key, which a receipt needs |

The price is a second pass at opening, because the cipher's own tag is not transmitted. The AEAD is that of `golang.org/x/crypto`; X25519 and HKDF are the standard library's.

## Keys

The first design listed a derived X25519 key for each member in the ledger. A payee that had not yet listed one still had to be paid, so it needed the X25519 form of the signing key anyway.
Using only that form removed the list, an instruction and a migration. The same scalar then signs and agrees on keys, and a handover discloses it to the holder of the next key.
A rotation hands over after the new key is in force and before the old file is replaced, so an interruption loses nothing.

## Finding the payee

| Option | Result |
|---|---|
| Ask for each creditor, with a cache | A round trip for most batches until 3 million accounts are cached |
| Ask on the dispatcher, and cache by bank code (the draft d1ce7fe7) | One query stalls every payment of the member |
| Read the local replica | A participant has none |
| **Load all bank codes at the start, and ask only for the rest, while a group is checked** | No query for an IBAN under an assigned code. The cipher also leaves the dispatcher |

A code is listed only if every account under it belongs to its member, since a wrong entry would disclose details, and would fail again after each reload. A seeded test compares the listing with the
accounts under random votes. One flag says whether any other ID can be paid without naming its member, so a mistyped IBAN costs no query either.

## A wrong key

The draft sealed a refused row again and sent it after the rows that had followed it, which reordered a batch. Refusing all later rows until the gateway resumes would have needed a resend queue in the dispatcher.
The ledger now **stops the paying session** instead. The gateway's next claim is an ordinary takeover, whose retries already keep the order, so the dispatcher gained three lines.
The renewal of a claim may be in flight at that moment, so a stopped session cannot claim again. The rows before the refused one keep their outcomes, and the call remembers their IDs, so its second run does not report them as `repeated`.

## What else leaked or broke

- A refusal record held a hash of the whole request, against which anybody could test a guessed reference or IBAN. It now covers only fields that no envelope can hold. Two rows with one ID that differ in nothing else share that digest.
- A pacs.008 that was paid before version 5 lacks its parties, so its resend would have been `duplicate_id`. A record of the old layout is compared without details.
- The draft replaced a record's instruction by its plaintext. The release of a reservation must repeat the signed bytes, so the plaintext has a field of its own.
- The draft's timeout in the returns of a former member was a crash: the index of a predecessor had no keyring.
- `submit` of v0.4.0 omits the parties under version 5 too, so the record of its payment has the new layout. Details therefore count only if both attempts have some, provided that the ID is also one of the
  ISO 20022 identifiers, as in every pacs.008. A retry without details inside `submit` was rejected, because it could pay once the first record has expired.
- `submit` dropped `UltmtDbtr`, `Dbtr/Id` and the like, which the HTTP endpoint refused. Under version 5 it now refuses them by name, unless a lookup shows that the payment is saved, so a file of v0.4.0 still repeats.
  Carrying them would have needed nested fields in every format.

## Stale knowledge

A gateway polls the protocol version and the bank codes. Each stale value disclosed something: references for a second after the activation, and a customer's IBAN after a mapping. The mapping call waited 2 s, which
protects no gateway that is cut off for longer. Balance reads, status changes, openings and fundings disclosed such an IBAN at any time.

| Option | Result |
|---|---|
| A longer wait, or a lease | It still depends on timing, and a lease that ends stops payments |
| Ask the replicas who owns the IBAN | The query itself shows the IBAN to f+1 other firms |
| An ordered read before every group | A second round trip for every payment |
| **An ordered read only while the answer can still change** | None for the standard load under version 5 |

Three facts are final: version 5 is active, a code is mapped, and a code has two accounts and so can never be mapped. The listing now has the third for every code, and a hash of the first account's ID.
Only a valid IBAN under an unmapped code with at most one account, other than that account, is undecided. It costs an ordered read and a query of the listing, and is no account of the ledger unless it was just opened.
Before version 5 every group of payments and every call about an account costs that read. A cluster is in that state only during its upgrade, which may last weeks.

It was measured with `bench --gateways --duration 3s` at one member, on three replicas of this release and one of v0.4.0, which shared four cores with the generator and kept their data in memory. The builds before and after the change ran alternately.

| Load | Runs | Median without the read, ms | With it, ms |
|---|---|---|---|
| 500 single payments a second | 3 | 5.1, 5.7, 5.3 | 12.1, 12.3, 14.5 |
| 10,000 a second in batches of 100 | 3 | 5.9, 5.6, 5.6 | 8.6, 7.8, 9.7 |
| 4,000 single payments a second | 1 | 11.2 | 20.8 |
| 20,000 a second on a stream | 1 | 13.4 | 15.6 |

Every run saved all that was offered. With two of the four replicas paused, a payment got 504 and settled once after they resumed, and a balance read and an opening got 503, each at its timeout.

What remains cannot be removed. A request that is accepted before the activation or the mapping has executed may be signed in public, and a signed request cannot be recalled. An IBAN with wrong check digits has no bank code to hide behind.
The hash has 32 bits, so one customer's IBAN in 2^32 is taken for the settlement account outside a payment, and a participant can test guesses of that account, as the query for owners already allows.

A funding with an ID that is not ASCII can be signed before the activation and execute after it. The ledger refuses that layout, and the gateway now submits it once more.
