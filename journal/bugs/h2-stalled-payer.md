# A paying gateway that could not pay blocked its standby

Found by an independent test of the gateway. A payer that reached no replica, or whose outbox reads stalled, kept answering probes. Calls through its
healthy standby got only 504, and the standby reported no problem. With stalled reads, calls also ignored `timeout_ms`.

## Cause

A probe failed only for a stalled write. Calls read the outbox on their own goroutines, and nothing timed those reads.

## Fix

Reads run beside the call, which ends by its timeout, and are timed in chunks of 1,024 rows. A standby whose own reads stall forwards without them.
Every answer to a standby has the age of the payer's oldest wait for the cluster or the disk. The standby also times its own forwarded calls, which covers a
wait that the payer does not know of. Either counts towards the standby's `gateway_cannot_pay`.

Once a wait exceeds 1 s, a standby that is caught up orders a read of its own. If that is answered and the same wait lasts for another second, it takes over.
Failing the probe for a missing reply would have been simpler, but every change of leader and every halt would then move the session.
The second doubles, up to 16 s, while such takeovers repeat, so that two gateways with equally slow disks still finish their calls.

## Cost

A goroutine for each call that reads the outbox. Such a takeover takes a little over 2 s, against 750 ms for a silent payer.

## Tests

`TestStandbyTakesOverFromAPayerThatGetsNoReplies`, `TestStandbyReportsAStalledPayerThatItCannotReplace` and `TestCallsEndAndReportAStalledReadOfTheOutbox`.

**Independent check.** Three paused replicas of ten moved no session, and two gateways that could not reach each other both paid. The timed wait had caused [a false problem](m60-rebuilding-standby-stays-unready.md), now fixed.
The changed tests differ only in signatures and helpers, and are as strict.
