# W3502: a late copy of a setting undid a later one

An independent test of the clients found it. `paymentclient` set the mode `automatic`, failed over from a paused or cut-off gateway, and then set `offline`. The first gateway then received the abandoned request, and instant payments settled unasked.
A mapping returned to the old settlement account in the same way.

**Cause.** The ledger orders settings by a block that was read after the change began. The gateway read that block when it got the request, which stops a delayed instruction but not a delayed request. [The earlier fix](../acceptance.md#a-delayed-setting) had covered only the former.

**Fix.** Settings use the mechanism of account status changes, with one parser in the gateway and one function in the client: the caller obtains a sequence with `Viewsync-Status-Sequence: 0`, and sends it with every attempt.
All settings of a member share one sequence in the ledger, so the Go clients begin again after `status_superseded`. Only a call that has not returned can do that.

Requiring the fencing token was rejected: a program of v0.5.0 that makes two changes without one would get 412, and a setting must not need the paying session.

**Limits.** A caller that sends no header, and a gateway of v0.5.0, behave as before. Two concurrent changes that read the same block have equal sequences, so a copy of either may be the last.

**Tests.** `TestLateCopyOfASettingRequestUndoesNoLaterOne`, `TestSettingWithASequenceIsSuperseded`, `TestConcurrentSettingsAllSucceed` and `TestSettingSucceedsAtAGatewayThatIgnoresItsSequence`.

**Cost.** One more request and ordered read for each change.
