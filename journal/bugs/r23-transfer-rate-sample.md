# R23: the status showed a noisy transfer rate

**Found by** a review of a discarded branch, which had corrected it in passing.

**How it showed.** A test of the rate and the time left failed at 4 of 40 seeds.

**Cause.** The rate was a single sample.

**Fix.** It was corrected with the fetch window of [R5](r5-slow-connections.md).

**Independent check.** 200 of 200 seeds pass, and 56 fail with that change undone.

**Tests.** `TestStatusShowsTheRateAndTheTimeLeft`.
