# W252: before version 4, a retried status change undoes a later one (open)

- **Found by** a review of the journal. It is a stated limit of [W2](w2-stale-status-change.md).
- **Symptom.** An unblock executes, its answer is lost, and a block is confirmed. The retry of the unblock then opens the account.
- **Cause.** Only version 4 orders status changes, and only for gateways that know it.
- **Not fixed.** The rules of earlier versions cannot change. A gateway could search history for the first attempt, but those instructions carry no identity, so an equal change of another caller would be taken for it.
  The upgrade of all replicas and gateways ends the bug.
- **Test.** `TestRetriedStatusChangeBeforeVersion4NeverUndoesALaterOne` is expected to fail.
