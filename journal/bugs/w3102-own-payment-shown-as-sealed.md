# W3102: a member's own payment was delivered as `sealed`

Found by independent tests of the operator's tools, of instant payments, of participants and of suspected losses. It includes W2010, W2011 and the statements of W3011.

**Symptom.** A stream, statement or export succeeded without the reference and the customer's IBAN, and the cursor moved on. A standby answered an identical resend with 409.

**Cause.** The keyring turned each of these into "not ours":

| Unknown fact | Fix |
|---|---|
| The key file could not be read | The read error is the result, unless a handover supplies the key. A gateway takes its current key from memory |
| A replica listed no handover. For a participant's statement, that was one voter's word | f+1 replicas answer. A handover proves itself, but an own key counts as missing only after an ordered read of the last 2 s |
| The cache held a former participant as active | The status is no longer consulted. Any participant's key may be among the handovers, which are read at most once a second |
| The cache lacked the payee's new key, because a record of the outbox is newer than the blocks that the reader has seen | Opening a record raises the reader's minimum sequence. A miss then reads the keys and epochs again |
| An offline export guessed from the epochs whether it needed handovers, and used the participants of the block that it had reached | It audits a second time when it first needs handovers, and then uses the final keys |

An own payment whose key is really lost is now `unreadable`, so that `sealed` always means another member's. An error there would stop the stream for good, and a faulty payer could cause one by naming a lost key.

The keyring also no longer reads the keys of participants for an envelope that is not the member's, and misses share one query. That ended the delay of 20 to 30 s which rejected payments with invented keys caused in a stream of all payments.

**Tests.** `TestUnreadableKeyFileIsAnError`, `TestKeyIsMissingOnlyAfterARecentOrderedRead`, `TestKeyOfTheOtherPartyIsMissingOnlyAfterAnOrderedRead`, `TestKeysThatDoNotExistCostNoRepeatedReads`,
`TestUnreadableKeyFileHidesNoDetails` and `TestSuccessorReadsAFormerParticipantsPaymentsAfterTheHandover`.

**Cost.** Reading a payment whose own key is lost needs a quorum. An offline export in a cluster with participants audits twice. A stream of all payments there waits for one query a second.

**Limit.** A voter's gateway and export take the absence of a *former member's* handover from unordered replicas. An ordered read for that would make every stream of all payments depend on a quorum.
