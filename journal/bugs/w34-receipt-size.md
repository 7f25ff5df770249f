# W34: receipts outgrew their limit after 675 key changes

An independent test of the operator's tools changed one member's keys 700 times. `receipt get` then wrote 36 MB, and `receipt verify`
refused every new receipt as larger than 32 MiB. Day reports share the code.

## Cause

A receipt holds a proof of each epoch, and each proof holds the whole next configuration with every retired client key. The size was quadratic in the
key changes. The limit had been chosen for proofs of constant size.

## Options

| Option | Verdict |
|---|---|
| A higher limit | No: 2,000 rotations need about 300 MB, and the limit is a promise |
| Omit retired keys from a proof | No: the certificate signs the hash of the whole header. A new header format would not shrink the existing proofs |
| Start from an epoch that the verifier trusts | No: the genesis file must suffice |
| DEFLATE | Not tried: its window of 32 KiB no longer reaches the previous proof from about 900 keys on |
| Zstandard | Not tried: every third-party verifier would need a library for it |
| Each proof as literals and ranges of the previous one | Chosen. The decoder has 12 lines in the JavaScript verifier |

## Fix

Format 3 is format 2 with such deltas. It is issued only when the whole proofs exceed 28 MiB, so up to that size a receipt is unchanged, and older verifiers
accept it. Signed bytes are the same in both. A short delta can stand for many bytes, so a proof has at most 4 MiB, and proofs are verified as they are restored.

With 31 members and 2,000 epochs that each add two client keys and replace every replica key, the proofs take 20.4 MB. Encoding takes 1.4 s and verifying 1.5 s, in one run on busy cores.
`TestReceiptVerifiesAfterThousandsOfKeyChanges` checks both verifiers, also with false deltas. Without the fix its receipt has 36 MB, and with it under 1 MiB.

`epochs.bin`, archive files and exported evidence hold whole proofs too, and still grow quadratically.

Signatures cannot be compressed, so about 3,000 epochs still filled the limit: [W90](w90-receipts-after-thousands-of-epochs.md).

**Independent check.** Receipts of 446c0b1, a4ee3aa and 7ebecb2 verify. Both verifiers of 7ebecb2 accept new ones, also after the upgrade to version 4 and a rotation.
Its Go verifier cannot read the `cluster.toml` of a cluster that begins in version 4. The changed test helpers keep every assertion.
