# H2038: a separate gateway stops paying after a rotation if its `load_command` fails

Known from the review of key commands. It is fixed for the paying gateway.

**Cause.** The gateway first loaded its next key when the old one was retired, and `keys rotate` did not ask a process on another host.

**First change.** The gateway loads `gateway.key.next` as soon as it arrives, and otherwise reports `gateway_next_key_unloadable`. An operator who ignored that problem still got the pause.

**Fix.** If the next keys are protected, `keys rotate` finds the paying gateway as a standby does, through the claim in the ledger, and has it load the key. The request and the response carry
the codes of that term, so no token is needed. The command replaces nothing if the gateway cannot load the file. The holder of a leaked `gateway.key` can run the paying gateway and
give that answer, so `--ignore-gateway` skips the question.

**Tests.** `TestGatewayReportsANextKeyThatItCannotLoad`, `TestRotationIsRefusedWhileASeparateGatewayCannotLoadTheNextKey` and `TestPayingGatewayThatRefusesARotationCanBeLockedOut`.
The second now sends a payment first, since the ledger has no address before that. Its former steps are `TestRotationIsRefusedWhileAGatewayThatHasNotPaidCannotLoadTheNextKey`, which is still expected to fail.

`TestFailingKeyCommandStopsNothingThatRunsAndLosesNoKey` needs a rotation that cannot ask the replica, and now passes `--ignore-gateway` there. `TestProtectedKeysAreNeverOnDiskInPlainForm` counts the new reads.

**Dropped.** Also refusing if the paying gateway lacks a prepared key failed `TestIdleGatewayWithARetiredKeyStopsPayingAndSaysWhy`: a standby that has the key may take over, and the payer cannot tell.

**Cost.** Such a rotation orders one more read, and waits up to 5 s for a gateway that does not answer.

**What remains.** Nothing lists the standbys and the gateways that have not paid yet, so they are not asked. Neither is a gateway of v0.5.0 or one that the command cannot reach, nor any gateway if the directory lacks `gateway.key`.
The rotation then proceeds, because a dead gateway must not prevent it.

**A second look, on paper.** A standby probes the paying gateway, which could pass its state on to `keys rotate`. The probe would need a new field, and the only existing one, whether the standby is up to date, cannot refuse a rotation,
since a lagging standby must not. A gateway of a member that has not paid has left its address nowhere, so no command can find it.
