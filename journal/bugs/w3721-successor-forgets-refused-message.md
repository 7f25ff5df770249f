# W3721: a successor reported a message that its predecessor had refused as settled

Found by an independent test of clients' requests, on real processes. It is a further case of [W3004](w3004-status-from-partial-match.md).

A participant's second pacs.008 reused the `TxId` and UETR of a settled one, and got `duplicate_id`. Its own gateway answered a pacs.028 about that message with `PDNG`.
After the move to a replica, the new gateway answered `ACSC`, for dated and undated payments, in both of two runs.

## Cause

The record of the refused message is in the outbox of the member that refused it. A successor indexed its predecessor's payments without those records, and probed only its own outbox.

## Fix

Both indexes of a former member also hold these records. A request about an inherited payment probes every predecessor, for the sender's subject and for that of an owner in between.

The index keeps a reserved payment by the day of its decision, so a dated record from the day of the reservation could expire first. The record of a conflict with an undecided payment is therefore undated.

Making every such record undated was rejected. The undated index alone would then suffice, but one refused message would make a member that dates all its payments need that block for ever.

## Cost

A pacs.028 about an inherited payment makes one more lookup in each index of a predecessor. Nothing changes for a member without predecessors, except that a rebuild of its outbox needs the block of a conflict with an undecided payment.

Test: `TestSuccessorKnowsTheMessagesThatItsPredecessorRefused`.
