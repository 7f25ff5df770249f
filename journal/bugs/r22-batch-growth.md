# R22: batches grew with the network timeout

**Found by** a review of a discarded branch, which had corrected it in passing.

**How it showed.** A longer queue led to larger batches.

**Cause.** The weight committed within the timeout was used as a rate.

**Fix.** The rate no longer depends on the timeout.

[R7](r7-duplicates-on-full-links.md) has the attempts.

**Tests.** `TestCommitRateDoesNotGrowWithTheRoundTrip`.
