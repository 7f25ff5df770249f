# W830: a retry across `reassign-accounts` reordered a batch

- **Found by** an independent test of the clients.
- **Symptom.** A batch's return of a former member's payment got `unknown_original`, a later row settled, and the answer was lost. The member then got that member's accounts, and the retry settled the first row.
- **Cause.** The [pin of a batch](w60-automatic-retry-reorders-a-batch.md) hid later payments, but each attempt used the present predecessors.
- **Fix.** The pin also holds the predecessors, as a bitmap in a third field of `Viewsync-Batch-Sequence`, and hides the payments of any other. The ledger does not keep the block of a reassignment, so the pinned block cannot decide it.
- **Rejected.** A [mark](w61-retry-after-an-expired-id.md) for `unknown_original` needs a third bit for each row, which exceeds the header size that nginx allows.
- **Test.** `TestRetryAcrossAReassignmentKeepsTheBatchInOrder` fails without the fix. The original case passes.
- **Cost.** Up to 173 more characters in that header, only for a member with predecessors. Clients copy it unchanged.

**Independent check.** The test fails without the fix, and the original case passes. On real processes with attempts at two gateways in turn, inherited returns settled after a future date and in a later segment.
