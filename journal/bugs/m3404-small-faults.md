# M3404: `gateway` refused `--log-format`, and `bench` called payments to participants wrong

- **Found by** a member bank's trial, and an independent test of participants.
- **Cause.** Only `replica` had the log flags. `bench` compared a whole result, including the links that a participant's payment has.
- **Fix.** Both commands share the flags, and `bench` ignores links.
- **Tests.** `TestGatewayHasTheLogFlagsOfAReplica` and `TestLinksOfParticipantsAreNoWrongAnswer`.

## Open: a rotation ends a participant's streams

`TestParticipantsStreamContinuesAcrossARotation` is expected to fail. The following was examined on paper only.

A voter's gateway keeps running after a rotation, and restarts after a suspension, because its open outbox would sign with the new key what only the suspended key has vouched for.
`Participant.Generations` does not record which of the two added a key, so a participant's gateway always restarts. A fix needs that mark in the replicated state, or must pass each open connection,
with its cursor and a new check of its token, to the restarted gateway. Both must also let a stream wait while the replicas refuse the old key.
