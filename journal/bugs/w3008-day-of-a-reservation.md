# W3008: the day of a reservation was confused with that of its decision

An independent record of clients' requests found the first symptom, and a test of suspected wrong answers the second. Both need a payment that is reserved on day D and accepted on D+1.

**Its ID left the window a day early.** The outcome reports D+1, while the record with the ID is in the partition of D. In version 6, the decision marks that partition, and the ledger keeps it
until D+1 leaves the window. Read payer gives the member the earlier cutoff, which every gateway already follows, so those of v0.5.0 are fixed too. The check of a payment's date keeps the common cutoff.

| Rejected | Why |
|---|---|
| The gateway keeps the partition longer by itself | The ledger would have dropped its digest, so after a lost disk nothing could prove it, and a 404 would be false |
| Record the reservation in the partition of its deadline | A gateway of v0.5.0 would report that day for a payment that was accepted before the close |
| Record such reservations as undated | At 40,000 a second, that is 280,000 records a day which never expire |
| Hold back the common cutoff | One member's payment would lengthen everybody's time for returns |
| Apply the member's cutoff to dates too | A new settlement agent could repeat a funding that the ledger's list has dropped |

The cost is one more day in the outbox of a member that has such a payment, whose other IDs of D are then also held a day longer.

**Its return by the date of the reserved pacs.008 got `unknown_original`.** The gateway now reads the blocks of the named day, once for each closed day, and the date also matches a payment that was reserved in them.
Accepting the day before for any accepted payment was simpler, but makes a `TxId` that a bank reuses daily ambiguous. This fix needs no protocol version.

Tests: `TestAcceptedPaymentIsHeldForTheWindowAfterItsDecision`, `TestReturnMayNameTheDayOfTheReservation` and `TestPartitionIsRetainedForTheWindowAfterADecision`.

## What the retention broke

An independent check of version 6 found both of these.

**A strict stream executed lines after `expired_date`.** The gateway took the member's cutoff for the ledger's, and so took a date for safe that the next close expired. `mayHaveExpired` had the same mistake,
as had the refusals of expired dates and the searches among a predecessor's payments. While the two cutoffs differ, read payer now also returns the ledger's, in the existing field `Partition`, which a gateway of v0.5.0
ignores there. Only the outbox, its proof and the floor of fencing tokens follow the member's. A second ordered read was rejected, since it may execute in another block, and the poll would not see it.
Tests: `TestStrictPaymentStreamStopsAtAnExpiredDateBesideARetainedPartition` and `TestRecordOfTheLedgersCutoffMayHaveExpiredBesideARetainedPartition`.

**A lost outbox was not rebuilt with only the duplicate window online.** This is not fixed. The accepted payment is within its window, but its ID is only in the block of its reservation, and the partition's digest
proves the day only as a whole. Paying without that partition would bring this bug back after a lost disk. The manual now says to keep the day before the window online too.
`TestOutboxWithARetainedPartitionIsRebuiltFromTheDuplicateWindow` expects the failure with the window alone, and requires the rebuild with that day.

A second review looked for a rebuild without that day, on paper. No payment goes wrong meanwhile: the gateway names the block and waits, or restores a checkpoint.

| Option | Why not |
|---|---|
| Take the payment from its decision, which repeats the transfer and is within the window | No digest covers decisions, so nothing would prove that the gateway has found all of them. An outbox and its checkpoints would also have to be valid with a partial partition, which a gateway of v0.5.0 discards as damaged |
| Repeat the transfer in the outcome record, which is in the decision's partition | That is a new encoding. It is the clean fix, for a protocol version that refuses gateways of v0.5.0, and would replace the retention |
| Order a cancellation of the payment on the day of the decision, to hold its ID there | A gateway would then report a settled payment as cancelled |
| Pay without the retained partition, and answer 503 only to lookups that find nothing | Its dates are refused as `expired_date`, so nothing would pay twice. But each proof, copy and checkpoint of an outbox assumes that it has every partition from the member's cutoff on, and a standby of v0.5.0 would still wait. Examined on paper |
