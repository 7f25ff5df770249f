# Tuning ignored a voted `base_timeout`

Suspected in a review of the configuration. The batch and block intervals must be at most half the base timeout, but were checked only against that of genesis. After a vote for a lower one, a leader could pace its blocks beyond the timeout.

The node now shortens both in each such epoch. Validating the file against the voted value was dropped before it was built: a vote would make other firms' replicas exit with 78 at their next start, and so would a restore that forgets a higher value. There is no cost.

Test: `TestVotedBaseTimeoutLimitsTheConfiguredIntervals`.
