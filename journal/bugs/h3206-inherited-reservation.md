# H3206: the new owner of an account could not release its reservation

An independent test of the payment semantics removed a payer and reassigned its accounts while a payment was reserved and the payee's gateway was down. The new owner's position lacked the amount, and it stayed reserved.

A reservation stays with the member that made it. In version 6, the position, the list of overdue reservations and a release also cover the former members whose accounts the caller owns.
Moving the reservations was rejected, because the new owner would have to record outcomes of payments that its outbox lacks. Releasing them at the vote would leave the payee without an outcome in history.
The ledger's rule alone left the amount reserved on a real cluster, because the gateway looked for the transfer only among its member's entries. It now also reads the whole block.
`TestNewOwnerSeesAndReleasesInheritedReservations` and `TestGatewayReleasesAnInheritedReservation` show the fix.

## A reservation whose block is offline

A release repeats the transfer, so nobody could release a payment whose block had left the window and gone offline while both gateways were down. In version 6, the ledger refunds an overdue reservation
when it drops the partition that holds it. No lookup can find that payment any more, so none misses its outcome. `TestReservationIsReleasedWhenItsRecordExpires` shows it.
The first version did not wait, and the client record, whose days are very short, found reservations without an outcome after outages of a few seconds. The ledger now leaves 30 s to the gateways.
An undated payment is not refunded in this way, since its lookup would stay pending for ever, and a release without the transfer would be an encoding that gateways of v0.5.0 skip.

## The release at an epoch change

A test of the core suspected, from reading, that the release after both parties have left was marked with the block of the last request. `TestReleaseAtAnEpochChangeIsListedAsAChangeOfThatBlock` confirmed it:
the list of changed balances omitted that one. `application.Epoch` now names its block. No result or snapshot changes.

## The release was repeated without end after the refund

An independent check halted a trial cluster until the ledger refunded a reservation for which a call still waited. The payer's gateway then ordered the release and its record every 50 ms, which made 39 blocks a second on an idle cluster,
and the call got "the amount is reserved" at its timeout. The collector treated `not_reserved` like `undecided`, since before the refund it had always meant that the outbox held the outcome.

After `not_reserved`, the collector now reads the outbox once more. If that has no outcome, it drops the payment, and its calls end at once with `outcome_unknown` and a message that the amount is no longer reserved.
`TestCallEndsOnceTheLedgerHasRefundedItsReservation` shows it.

## After a halt, the refund overtook the release

The call then got 504 in place of the `expired` of v0.5.0. The refund has no position in history, so the gateway cannot prove that answer. The 30 s counted from the deadline, and so passed during the halt, when no gateway could release.
They now count from the first close at which the reservation was overdue. The gateways thus have at least one business day of a running cluster, and the call's own gateway releases with the transfer that it holds.
The rule reads only the times of closed days, so no encoding changes. Keeping the refund as an outcome for the payer to record was rejected: it would have no entry in history for the outcome's position to name.

`TestCallGetsExpiredAfterAHaltThatOutlastsTheDuplicateWindow` was the expected failure. `TestCallEndsOnceTheLedgerHasRefundedItsReservation` now has two such halts with one block between them, after which 504 is still the true answer.
On real processes, a call across a halt of 42 s with days of 5 s got 504 before, and gets `expired` now. The cost is that a reservation which nobody can release may be refunded one close later.

**Independent check.** No find on real processes. After a halt of nine business days, all 12 waiting calls got `expired`. The ledger refunded the 8 dated reservations of a payer that stayed down, whose gateway later released its 4 undated ones.
The sum of the balances was unchanged, and `verify` passed on all four replicas, of which one had restarted and one had lost its disk meanwhile.
