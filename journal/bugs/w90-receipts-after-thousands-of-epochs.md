# W90: receipts stopped verifying after about 3,000 epochs

- **Found by** the measurements for [W34](w34-receipt-size.md).
- **Symptom.** With 31 members, each epoch adds about 10 kB to every later receipt and day report. Above 32 MiB, every verifier refused them.
- **Cause.** The limit is meant to bound untrusted input, but it also counted the genuine proofs, whose number has no bound. Their signatures cannot be compressed.
- **Fix.** The decoder verifies each delta from genesis as it reads it, and exempts it from the limit. Bytes that no quorum has signed still end the read at 32 MiB. No format changes, so every document that verified before still does.
- **Rejected.** A higher limit moves the bug and admits more garbage. Proofs that skip epochs would change what a receipt trusts. An allowance for each claimed epoch lets the input choose its own limit.
- **Cost.** The proofs of format 3 are verified twice. With 31 members and 5,000 epochs, a receipt has 50 MB; reading took 2.1 s and verifying 2.2 s, in one run.
  `ReadReceipt` and `ReadDayReport` have no cluster file and keep the plain limit, so a Go program must call `ReadClusterReceipt` or `ReadClusterDayReport`.
- **Test.** `TestValidEpochProofsDoNotCountTowardTheSizeLimit`, for both verifiers. It replaces an expected failure whose proofs were random bytes, which must stay refused.

**Independent check.** The Go verifier refuses hostile files of 200 MB as quickly as 7ebecb2's. The JavaScript verifier [did not](w523-javascript-verifier-parses-any-size.md). `ReadReceipt` cannot carry the fix: without the genesis keys, a forged chain looks valid. The replaced test was wrong, since its proofs were invalid.
