# M492: a 504 after a key rotation spoke of lost payments

- **Found by** a review of the remaining wrong answers, and then reproduced on real processes.
- **Symptom.** During the first rotation after a restore, a payment with a short timeout got 504 with the text "the outbox has lost the payments of blocks …".
- **Cause.** The [rotation](x3-checkpoint-of-leaked-key.md) makes a restored outbox unusable, so its latest commits are not synced. As after a crash, the gateway reads them again and proves them against the ledger before it pays.
  The status was right and nothing was lost: on real processes, each of the 1,891 payments around such a rotation settled once and kept its position.
- **Fix.** The text says that the outbox must read saved payments again. It costs nothing.
- **Test.** `TestRotationAfterARestoreReportsUnsyncedPaymentsAsSaved` fails with the old text.
