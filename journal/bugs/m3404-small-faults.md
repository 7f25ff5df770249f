# M3404: `gateway` refused `--log-format`, and `bench` called payments to participants wrong

- **Found by** a member bank's trial, and an independent test of participants.
- **Cause.** Only `replica` had the log flags. `bench` compared a whole result, including the links that a participant's payment has.
- **Fix.** Both commands share the flags, and `bench` ignores links.
- **Tests.** `TestGatewayHasTheLogFlagsOfAReplica` and `TestLinksOfParticipantsAreNoWrongAnswer`.
