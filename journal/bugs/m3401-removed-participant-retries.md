# M3401 and M2057: a removed participant was told to retry for ever

- **Found by** an independent test of a bank's workflow.
- **Symptom.** After `remove 1024`, the participant's gateway answered 504 "retry with the same ID", also after a restart. A removed observer gets 410, and its gateway exits at its next start.
- **Cause.** The removal of a participant begins no epoch, so nothing proves it. The replicas refuse the key in the handshake, exactly as after a suspension or a rotation, which a new key cures.
- **Fix.** A replica whose executed state has the key's participant as removed says so in the proof exchange. A removal is final, so the claims of f+1 voters prove it, however stale they are.
  The client then closes its sessions and treats its key as retired, and the gateway takes the same path as that of any removed member.
- **Rejected.** Answering 410 once a quorum refuses the key would tell a suspended participant to give up. A new field in the hello would fail the strict decoder of v0.5.0,
  so the notice is a frame of its own, which such a dialer never reads.
- **Cost.** After a refusal, the dialer waits for the notice or the close of the connection. Until f+1 voters are upgraded, the answer stays 504.
- **Tests.** `TestOnlyARemovedParticipantIsToldToStopRetrying` and `TestParticipantCountsAsRemovedOnlyAfterClaimsOfAWeakQuorum`.
- **Independent check.** The first fails if replicas send no notice.
