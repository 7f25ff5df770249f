# Review of the envelope

A model that wrote none of the encryption reviewed afab19fe and 39e5403b against [the specification](../docs/reference/receipt-format.md#envelopes). It read the code, and ran four replicas and separate
gateways as processes. This is no audit by a cryptographer, and nothing was proved.

**Result.** It found no way for a third member to read or alter an envelope, and no reuse of a key stream. The faults were in the handling of key files, and in what the manual left out.

## Faults

| ID | Finding | State |
|---|---|---|
| W1760 | `keys rotate` in a directory without the current `gateway.key` handed nothing over, and said nothing. That is the documented procedure for a gateway on its own host, which then overwrites the only copy. Both earlier payments of the trial became `sealed`, and a resend got `unreadable_envelope` | The command and `--prepare` warn, and name the remedy. A refusal would block the rotation after the loss of that key. A gateway that moves to its new key holds both, and now hands over by itself |
| W1761 | `keys hand-over client.key` succeeded. The X25519 secret of an Ed25519 key is its signing scalar, so every gateway of the member could then have signed votes | Fixed: only a retired key is handed over. The ledger does not check this, since a member can disclose its keys anyway |
| W1762 | An instant pacs.008 with a party's name, whose timeout ended after the year 9999, caused a panic in `submit` and in the gateway's handler | Fixed: it is refused by name. Test: `TestInstantTimeoutPastTheLatestDeadlineIsRefused` |
| W1763 | A return of a `sealed` original pays from an IBAN of zeros. After a handover, a resend that named the original in another way got `duplicate_id` in place of its first outcome. Nothing was paid twice | Fixed. Test: `TestReturnOfASealedOriginalIsRepeatedAfterAHandover` |
| | A gateway chooses the layout by the version that it has verified. A payment that was sent right after `status` showed version 5 had a public reference. After 2 s and 12 s none had | Fixed by an [ordered read](private-details.md#stale-knowledge). A request that was signed before the activation can always execute after it |
| | A balance read or a status change of a customer's IBAN behind a settlement account fails, but puts that IBAN in every replica's log | Fixed: the gateway answers without ordering it |

`TestRotationWarnsIfItCannotHandOverTheGatewayKey` covers W1760 and W1761.

## What was checked

| Subject | Finding | How |
|---|---|---|
| Key derivation | The pair's key covers both public keys in order and the cluster. The payment's key covers the whole header with both key numbers, so a member that lists another's public key, or copies an envelope, gains nothing. For a key of small order only the payer can read | Read |
| Nonces | The nonce is zero, and each sealing draws a salt. No counter exists that a takeover, a restore or a rotation could repeat. Only attempts with equal public fields, the ID included, can share a key, with a probability of 2^-48 for each pair. That discloses something only if their private fields differ. An expiry reuses the ciphertext unchanged | Read |
| Handover | Its key depends on the recipient's secret and the earlier key's number, which fixes the plaintext. The reader compares the secret with the listed public key. Details survived two rotations and the loss of `data/`, also offline | Read, run |
| Commitment | The tag hashes the key, Poly1305's tag and the header. The ledger fixes the ciphertext, so a second plaintext needs two keys with equal tags: about 2^80 hashes for a payer that chooses both, which is the weakest bound here. A payee needs a second preimage | Read |
| Padding | A reference alone shows its length to 16 bytes, which can tell an invoice number from a sentence. A payment without private text has no envelope, which is visible. Trailing zeros are unambiguous, because no field has a control character | Read |
| Receipts | The key is an HMAC of one header, and gives nothing about the pair's key. It opens all fields of that payment, with no selection. A wrong key fails the verification, so nobody can make an envelope look unreadable. Receipts of 37 payments, returns and cancellations verified for the payer, the payee and a third member | Read, run |
| Guesses against digests | A refusal record hashes neither private fields nor accounts, and a return's digest is inside the envelope. A reservation and a decision cover the sealed bytes. The checksum of an export is computed by its reader | Read, run |
| A third member | Its stream, log and files had no reference, name or address, apart from the payments that it sent or received | Run |
| Faulty payers | An invalid tag or plaintext is `unreadable`. Hidden IBANs must lie under the public bank code. A payer that encrypts for a retired key without a handover gets `sealed`, so that value does not prove the payer correct | Read |
| Loops | A gateway that always chose another recipient than the ledger would stop its session at each attempt. None of about 25 odd creditors and named members caused a claim | Run |

## Remaining risks

- There is no forward secrecy. The current `gateway.key` opens all of a member's history, and a stolen one keeps what it could open.
- A wrong `expected_creditor_member` rejects the payment, but the member that it names can read the details.
- A payer learns of a participant's rotation only from a refusal. The holder of the stolen key can read each payer's first attempts, however much later they come.
- A stale reply to the query for handovers shows `sealed` in place of an error. A gateway asks f+1 replicas and again after a second; an online export trusts one.
- A standby of v0.4.0 forwards a return with only its full digest. If the paying gateway refuses it under version 5, the record holds a hash against which a reference can be guessed.
