# R83: a replica refuses requests for 10 s after packet loss has ended

**Found by** the [schedule search](search-bounds.md), once the simulator [reported packet loss](r14-needless-suspects.md). It was not run on real processes.

**How it showed.** After 3% loss on its links had ended, a replica stayed degraded for 10.25 s, against the search's bound of 10 s. Payments used other origins, and waited at most 0.12 s.

**Cause.** The transport's meter covers the last second, and the estimator remembers its highest value for 5 to 10 s. 7ebecb2 has the same constants.

**Still open.** A shorter memory would meet the bound. It was not tried, because the same memory keeps correct leaders in their views under intermittent loss.

**Test.** `refusal_after_loss.json` in `internal/testing/search` is an expected failure.
