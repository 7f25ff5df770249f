# W13: f+1 equal answers can be stale

- **Found by** independent tests of upgrades and of the outbox.
- **Symptom.** With six voters and two cut off from their peers, `members propose` reported a reversed change as in force and signed nothing. A gateway
  gave an old close time, and failed the open day's statement.
- **Cause.** f+1 equal answers prove that a correct replica once held that state, not that it is current.
- **Fix.** An ordered request precedes the query, and only replicas that have executed its block count (`Reader.RaiseMinimumSequence`). Membership commands
  open a session for that; the gateway had an ordered read already. Replicas of 7ebecb2 ignore the minimum for application queries, so
  `/v1/business-day` also compares the day with the digest of the ordered read, as statements do.
- **Rejected.** Asking a quorum for its last block: a Byzantine replica can overstate it, and a saved block may have executed at one correct replica only.
- **Elsewhere.** A replica that knew an epoch but had not executed its base refused the new key as if the application had, and f+1 such refusals were
  final. It now says that it is catching up. Closed days never change. `Client.QueryApplication` is documented as unordered. `members list` stays
  unordered, so that it works in a halted cluster; it asks a quorum.
- **Cost.** One more ordered request and session for each read of the proposals, so `members proposals` needs a cluster that orders.
- **Tests.** `TestCommandsIgnoreAWeakQuorumOfStaleReplicas`, `TestBusinessDayIgnoresAWeakQuorumOfStaleReplicas`, `TestAgreedAnswerReflectsTheMinimumSequence`,
  `TestReplicasThatHaveNotExecutedARotationDoNotRefuseTheNewKey`.
- **Independent check.** Both reproductions pass again. Commands of this build and of 7ebecb2, also an observer's, and `/v1/business-day` worked under load before, during and
  after a rolling upgrade.
