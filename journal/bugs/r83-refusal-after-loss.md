# R83: a replica refuses requests for 10 s after packet loss has ended

**Found by** the [schedule search](../search-bounds.md), once the simulator [reported packet loss](r14-needless-suspects.md).

**How it showed.** After 3% loss on its links had ended, a replica stayed degraded for 10.25 s, against the search's bound of 10 s. Payments used other origins, and waited at most 0.12 s.

**Cause.** The transport's meter covers the last second, and the estimator remembered its highest value for 5 to 10 s. 7ebecb2 has the same constants.

**Fix.** Loss is remembered for 4 to 8 s, so the meter and the memory together end within 10 s. The distance keeps its memory.

**Cost.** The same memory keeps correct leaders in their views under intermittent loss. It now always bridges a pause in the loss of 4 s, not 5 s.
320 simulated bursts changed views 3 times with the shorter memory, and 5 times with the longer one.

**Test.** `refusal_after_loss.json` in `internal/testing/search` fails without the fix.

**Independent check.** The test fails with the longer memory. On real processes, `requests_refused` ended 5.8 to 8.5 s after each of seven periods of 3 to 10% loss.
