# W3015: an incoming pacs.004 named another TxId than its original had, and no UETR

Found by a member bank's trial and by an independent test of reports. A payment with the `id` invoice-1 and the `transaction_id` TX-9 arrived with `TxId` TX-9, and its return had `OrgnlTxId` invoice-1.
No return had `OrgnlUETR` or `OrgnlInstrId`.

A saved return holds only its original's position and ID. The stream now reads the original at that position, from the member's statement index or from history.

| Other option | Why it was rejected |
|---|---|
| Store the identifiers in the return | It needs a new layout and protocol version, and helps no earlier return |
| Use the return's own UETR and `transaction_id` | A UETR executes once, so a second partial return would be a duplicate |
| Read the outbox | A standby's is not current, and it forgets a dated payment |
| End the stream if the original cannot be read | A pruned block would keep the payer from every later event |

After 3 s the document omits the identifiers that it does not know, and says so. It never guesses them.

Cost: a stream with `format=pacs.008` makes one read for each return whose original is in another block than that of the previous return. Other streams are unchanged.

Tests: `TestIncomingReturnRepeatsTheIdentifiersOfItsOriginal` and `TestIncomingReturnOfAPrunedOriginalGuessesNoIdentifier`.
- **Independent check.** Returns of offline originals come in ascending order, so each waited 3 s, and a stream of eleven was silent for 33 s. After one timeout a read now gets 0.5 s, the stream is flushed between such waits,
  and a page keeps half of its time for the response. `TestReturnsOfManyPrunedOriginalsFitInAShortPage` fails without that.
