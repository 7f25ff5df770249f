# W760: a return got `duplicate_id` for an ID that had expired

- **Found by** seed 1096 of the gateway model, in a run of 200 new seeds. The fix for [W211](w211-return-that-reuses-an-id-of-its-batch.md) had caused it, so no release has it.
- **Symptom.** A batch repeated a payment just after its duplicate window, and a later return reused its ID and named no known original. It got `duplicate_id` instead of `unknown_original`. No money moved.
- **Cause.** Any earlier row with a record counted as a use of its ID, but the outbox repeats an outcome until it learns the new cutoff.
- **Fix.** Only a record within the cutoff by which the returns were judged counts. The other users of such records, `resolveReturns` and `FindExpiringDuplicates`, already compare them with a fresh cutoff.
- **Test.** `TestRepeatOfAnExpiredIDMakesNoLaterReturnADuplicate`. The fix has no cost.

In the same run, 4 of 200 seeds of the model of fundings had no wrong answer, but did not reach every case that its coverage check requires.

**Independent check.** The test fails without the fix. On real processes, that batch was resent across the end of six windows: the payment settled once, and the return changed once from `duplicate_id` to `unknown_original`.
