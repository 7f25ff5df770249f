# L111: a leftover segment that returned `EIO` prevented the start

**Found by** an independent check of the fix of [L1](l1-restore-leftovers.md), which caused it.

**How it showed.** A backup was copied over `data/`, and reads of the highest leftover failed. The replica exited with that error. 7ebecb2 started.

**Cause.** The checks of leftovers passed on a read error, so that it could not be taken for proof.

**Fix.** An unreadable leftover costs the votes. If it directly follows the log it may be a successor, so [nothing is deleted](l110-old-head-deletes-log.md).

**Cost.** One recovery through the other replicas.

**Test.** `TestUnreadableLeftoverPreventsNoStart`.

**Independent check.** A replica votes again and completes its history although reads of the first leftover fail. No existing test changed.
