# W292: a receipt verified with another version

- **Found by** an independent test of receipts.
- **Symptom.** A receipt or day report of epoch 0 verified after `version` was changed from 2 to 3. Its payment could not be changed.
- **Cause.** The version is not signed, and selects only the encoding of the epoch proofs, of which there were none.
- **Fix.** The Go and Node.js verifiers refuse version 3 without proofs. No gateway issues that.
- **Test.** `TestReceiptWithoutProofsHasOneValidVersion`.
