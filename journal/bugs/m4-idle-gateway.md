# An idle gateway that could not pay looked ready

Found by an independent test of monitoring. A gateway that reached only its own replica passed `/readyz` until a payment got 504.

Without calls, its only evidence was a poll that one replica satisfied, while a payment needs f+1 replies. The poll now needs f+1 answers;
[the entry on stale standbys](m2-stale-standby.md) has the cost. `TestGatewaysThatReachOneReplicaAreNeitherReadyNorCaughtUp` covers it.

**Independent check.** With three of ten replicas paused, idle gateways reported no false problem, and the original case passes.
