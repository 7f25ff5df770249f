# W3987: a return that names a padded identifier misses its original, or takes another (open)

This is the remainder of [M3934](m3934-padded-identifiers-in-a-return.md). v0.5.0 has it too.

- **Found by** an independent check of that fix, on real processes.
- **Symptom.** Two members paid one payee with the `transaction_id` `"U"` and `"U "`. A pacs.004 that stated only the `TxId` of the second paid the first member. Without the padding it got `ambiguous_original`.
  If only the padded payment exists, the return gets `unknown_original`.
- **Cause.** The XML reader removes the spaces, and the index of incoming payments has only the spelling with them.
- **Why it is open.** A further key would be missing from stored indexes, and a gateway of v0.5.0 would take it for damage. A search for each padding would take dozens of probes for every return. Neither was built.
- **The step that avoids it.** State the position or the UETR in a return.
- **Test.** `TestReturnFindsAnOriginalByItsPaddedTransactionID` is expected to fail.
