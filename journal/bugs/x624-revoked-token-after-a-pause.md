# X624: a revoked token paid when its gateway resumed from a pause

- **Found by** an independent check of clients' records.
- **Symptom.** A token was revoked in the directory of a paused gateway. Payments that were sent with it 3 s later settled at the resumption, in 3 of 11 runs.
- **Cause.** The loaded tokens counted however old they were, so queued calls raced the periodic reload.
- **Fix.** A check of a token first reloads the files if the last completed reload began a second ago or earlier.
- **Cost.** While reads of the token files stall, calls [get 503](h720-stalled-token-files.md).
- **Test.** `TestRevokedTokenIsRefusedAlthoughThePeriodicReloadIsLate`.
- **Independent check.** After each of eight pauses of a real gateway, the revoked token got 401, a valid one paid, and its stream continued. The fix had caused H720, which is fixed.
