# H880: a batch of returns with unknown originals timed out in each attempt

- **Found by** reading, during the fix of [H831](h831-returns-outside-the-own-index.md).
- **Symptom.** A file of 1,000 returns, whose positions named another member's payments in 1,000 blocks, got no outcome in 60 s at round trips of 20 ms.
- **Cause.** Each position cost a read of its block. A refusal leaves no record, so each retry began again.
- **Fix.** A gateway caches the day and the creditor member of up to 65,536 positions that it has read. Those never change; ownership and expiry are decided anew in each call.
  An attempt can still get 503, but the next one continues.
- **Rejected.** Absence from the indexes decides only for days that they hold whole, and a mistake would be a false `unknown_original`. A first version used the cache in `readOriginals`,
  which also serves the repeats of recorded returns, and does not know the member's predecessors there.
- **Tests.** `TestRetryDoesNotReadTheBlockOfAnUnknownOriginalAgain` fails without the fix. `TestInheritedOriginalNeedsNoBlockRead` and `TestFailedBlockReadIsNotCached` check that the cache hides no payment.
  On real processes, the file got all outcomes in 14 s (one run).
- **Cost.** A few megabytes for a full cache.
- **Independent check.** The test fails without the fix, and the file got all outcomes in 12 s. On real processes, with and without `defer_incoming_index`, refused positions
  got the right outcome after a chain of two reassignments, after their block came to exist, and after expiry (one run each).
