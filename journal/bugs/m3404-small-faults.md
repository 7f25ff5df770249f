# M3404: `gateway` refused `--log-format`, and `bench` called payments to participants wrong

- **Found by** a member bank's trial, and an independent test of participants.
- **Cause.** Only `replica` had the log flags. `bench` compared a whole result, including the links that a participant's payment has.
- **Fix.** Both commands share the flags, and `bench` ignores links.
- **Tests.** `TestGatewayHasTheLogFlagsOfAReplica` and `TestLinksOfParticipantsAreNoWrongAnswer`.

## A rotation ended a participant's streams

- **Cause.** A voter's gateway keeps running after a rotation, and restarts after a suspension, because its open outbox would sign with the new key what only the suspended key has vouched for.
  `Participant.Generations` does not record which of the two added a key, so a participant's gateway always restarted.
- **Fix.** The gateway moves to the new key in place, as a participant's client does, and need not tell the two apart. Its outbox and incoming indexes treat every signature that they trusted at their opening
  like that of a restored checkpoint: a change of the key makes them unusable, and they are opened again and proved. Content that the process has proved itself is kept. A stream waits while the replicas refuse the old key.
- **Rejected.** A mark in the replicated state is a new encoding. Passing open connections to a restarted gateway needs a new check of each token. A next key file proves no rotation, and may exist for only milliseconds.
- **Tests.** `TestParticipantsStreamContinuesAcrossARotation` was the expected failure, and `TestParticipantsGatewayProvesItsOutboxAfterASuspension` and
  `TestStoreThatProvesAfterAKeyChangeGivesTheNewKeyNothing` are new. A run of random faults with seven rotations had no violation in 138,300 payments.
  `TestParticipantLogsNoProblemOfTheGatewayThatARotationEnded` required the restart. It is now `TestParticipantsGatewayPaysAfterARotationWithoutARestart`, with the same load and times.
- **Cost.** The commits of the outbox's last second are read from history again.
- **Independent check.** It found H3983, and nothing else on real processes. Two runs had eight rotations each, some back to back, with a standby, kills, late key files, resends, instant payments and returns. None of 6,700 payments was paid twice or lacked its audit line, and one run also compared all references.
  A modified gateway with the old key wrote an outbox, an incoming index and checkpoints that hid their records. They were believed while that key was in force, and no longer after a rotation, or a suspension and a vote.
  A stream still ends with `error` if the new key reaches its gateway 4 s late.
