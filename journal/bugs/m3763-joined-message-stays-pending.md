# M3763: a message that had joined a pending payment stayed pending

An independent check of the [origin records](w3004-status-from-partial-match.md) found it on four real replicas. A pacs.008 timed out, and was sent again under a new `MsgId` while its payment was pending or reserved.
After the settlement, a pacs.028 that named the second message got `PDNG` with `mismatch` for good, even if that message itself had got `ACSC`.

**Cause.** A resend got its record only with a final outcome that was marked as repeated. One that times out has no outcome, and one that joins a pending payment may get the first report.

**Fix.** A queued payment keeps the `MsgId`s of up to 15 messages that have joined it, and the gateway orders their records once it has executed. A repeat of a reserved payment gets its record before the wait for the payee.

**Cost.** One record for each such message. Nobody waits for that of a joined message, so its pacs.028 can get `PDNG` for one more commit, or until the next resend if the gateway fails in that moment.

**Tests.** `TestStatusRequestMayNameAMessageThatHasJoinedAPendingPayment` and `TestStatusRequestMayNameAMessageThatHasRepeatedAReservedPayment`.
