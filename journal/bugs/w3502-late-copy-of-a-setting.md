# W3502: a late copy of a setting undid a later one

An independent test of the clients found it. `paymentclient` set the mode `automatic`, failed over from a paused or cut-off gateway, and then set `offline`. The first gateway then received the abandoned request, and instant payments settled unasked.
A mapping returned to the old settlement account in the same way.

**Cause.** The ledger orders settings by a block that was read after the change began. The gateway read that block when it got the request, which stops a delayed instruction but not a delayed request. [The earlier fix](../acceptance.md#a-delayed-setting) had covered only the former.

**Fix.** Settings use the mechanism of account status changes, with one parser in the gateway and one function in the client: the caller obtains a sequence with `Viewsync-Status-Sequence: 0`, and sends it with every attempt.
All settings of a member share one sequence in the ledger, so the Go clients begin again after `status_superseded`. Only a call that has not returned can do that.

Requiring the fencing token was rejected: a program of v0.5.0 that makes two changes without one would get 412, and a setting must not need the paying session.

**Equal sequences.** Two concurrent changes that read the same block both applied, so a copy of either could be the last. In version 6, the second is `expired` if it would change the mode, or a code that has moved since that block,
and begins again with a later sequence. Gateways of v0.5.0 already do that. Refusing every equal sequence was rejected: it fails the retry of an applied change, and concurrent mappings of n codes would take n commits.
The example `two_banks.py` was the last program of this release that sent no header, and now does.

**What remains.** A request without the header whose copy is delayed on a connection that stays open, as in a proxy, and any request to a gateway of v0.5.0. That copy has the same bytes as a new request, which must succeed, so no gateway can tell them apart.
A redirect to an address with a sequence would end the copy, but `curl --fail` takes it for success, and so would lose an ordinary change. A gateway already drops a request whose caller has closed the connection before its ordered read ends.

**Tests.** `TestLateCopyOfASettingWithoutASequenceUndoesNoLaterOne` is expected to fail. The others are `TestCopyOfAConcurrentSettingUndoesNoLaterOne`, `TestConcurrentMovesOfDifferentCodesAllApply`, `TestLateCopyOfASettingRequestUndoesNoLaterOne`, `TestSettingWithASequenceIsSuperseded`, `TestConcurrentSettingsAllSucceed` and `TestSettingSucceedsAtAGatewayThatIgnoresItsSequence`.

**Cost.** One more request and ordered read for each change.

## An independent review of the argument

It holds only while every change without the header must succeed. Status changes give that up: a second one without a token gets 412. The same rule would close this case at an upgraded gateway, and would refuse the second change of every
plain caller, such as `curl`. So a fix exists, and it breaks the published API. No smaller one was found, since a caller may rightly set `automatic`, `offline` and `automatic` again on one connection.
