# An intact checkpoint was never tried again

Found by independent tests of the gateway and of S3. The store was away for 5 s during a restore, and old history was offline. The gateway then waited for that history until a restart.

A process offered each manifest once, so that a damaged one could not keep it from history. It marked the manifest even before the restore, so a full disk had the same effect.
An object that had once had wrong content was refused for good, too.

Such a checkpoint is now a last resort, which is restored as soon as history lacks a block. After 5 s, doubled at each repetition, an intact signed one is an ordinary candidate again, so that a short
outage does not cost a rebuild of hours. The download from history resumes after each attempt. The incoming index follows the same rule.

The second test below failed once on a busy machine, and not in 280 further runs. Probably a restore overlapped the repair of the store, became ready and then failed, so the test now waits for an answer, not for readiness.
Reading that path also showed a race: damage that appeared just after a reconciliation had found nothing missing led to history without any search. Every repair that loses payments now starts a new reconciliation.

Cost: while history is offline and the checkpoint is really damaged, the gateway keeps trying both.

Tests: `TestCheckpointIsOfferedAgainAfterAFailedRestore`, `TestCheckpointIsRestoredAgainOnceItsStoreIsRepaired`.

## Independent check

The first case passes. The reported failure fits the explanation above, and readiness promises nothing about pages that are still to be downloaded, so the wait for an answer is right.
But the changed test ignored the content of the first answer, and no longer ran beside publication rounds. It now checks that answer and every error, with both checkpoint intervals.
