# R83: a replica refuses requests for 10 s after packet loss has ended

**Found by** the [schedule search](search-bounds.md), once the simulator [reported packet loss](r14-needless-suspects.md). It was not run on real processes.

**How it showed.** After 3% loss on its links had ended, a replica stayed degraded for 10.25 s, against the search's bound of 10 s. Payments used other origins, and waited at most 0.12 s.

**Cause.** The transport's meter covers the last second, and the estimator remembers its highest value for 5 to 10 s. 7ebecb2 has the same constants.

**Still open.** A memory of 4 to 8 s meets the bound. The same memory keeps correct leaders in their views under intermittent loss: 320 simulated bursts changed views 3 times with the shorter one, and 5 times with the present one.
The change has not been run with the whole test suite, and is not applied.

**Test.** `refusal_after_loss.json` in `internal/testing/search` is an expected failure.
