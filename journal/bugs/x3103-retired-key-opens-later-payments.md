# X3103: a retired key or a previous owner opened later payments

Found by independent tests of the operator's tools, of instant payments and of suspected losses. It includes X2020.

**Symptom.** A payment that was first sent 20 s after a rotation, or 15 s after the move of a bank code, was encrypted for the old key or owner, if the payer's gateway had been cut off.
A participant's retired key opened each payer's next payment, however late that came.

**Cause.** The gateway encrypted for what it last knew. Its poll could fail for any time, and nothing polled the keys of participants.

**Fix.** Keys and owners expire 2 s after the ordered request that confirmed them was sent. [The design](../key-freshness.md) has the options and the cost.

**Tests.** `TestEnvelopeIsForTheOwnerAfterThePropagationTime`, `TestLateReplyConfirmsNothing`, `TestSteadyLoadWaitsForNoConfirmation`, `TestConfirmationFindsTheLatestKeysOfParticipants` and
`TestNoAttemptAfterARotationIsEncryptedForTheRetiredKey`. `TestOnlyTheCurrentPartiesReadPaymentsAfterRandomKeyChanges` mixes rotations and moves with pauses and kills.

**A fault of the first version.** The ordered read uses a session that may have ended while it was idle, and its failure would have refused a payment with 503. The read is now repeated
(`TestOrderedReadOfKeysSurvivesTheEndOfItsIdleSession`).
