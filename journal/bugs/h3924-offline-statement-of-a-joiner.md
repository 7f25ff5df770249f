# H3924: the offline statement of a member that had joined by a vote panicked

- **Found by** an independent test of the operator's tools, which compared offline with online statements after random votes. No release has it.
- **Symptom.** `statement --offline` ended with an index out of range at each voter or observer that was not in the cluster file.
- **Cause.** The check of returns in offline statements (W2007) read the duplicate window from the ledger as the statement's member, also after blocks that precede its admission.
- **Fix.** It reads the window as member 0, which every ledger has. If that member retains a day longer than the statement's member, the check only keeps more payments.
- **Cost.** None.
- **Test.** `TestOfflineStatementReadsBlocksFromBeforeTheMemberJoined`.

**Independent check.** The change was read, with no find. Offline statements of founding members equaled online ones on real replicas.
