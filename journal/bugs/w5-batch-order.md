# A batch executed out of order

Found by independent tests of the gateway, of clearing and of a recorded history. With no fault, a later row spent the funds that an earlier row needed.

## Cause

The dispatcher set a row aside if a request in flight decided whether it could be signed: a second use of an ID whose first had a refused date, or a
return that fitted only if an earlier one was rejected. It signed the later rows meanwhile.

A takeover across a day close had the same effect. The first payer refused a row as `future_date`, or as `duplicate_id` of a payment on its last day in the window,
and executed the later rows. The standby then sent the whole call to the next payer, which admitted the refused row.

## Fix

A row that must wait returns to the head of its call's group, and the group is not sendable until a request has been answered. Groups that share an
identifier with an earlier one wait behind it, as they already did for one that reads the outbox. Other calls overtake it.

A row with the ID or UETR and the date of an earlier payment of its batch waits for nothing. Either that payment uses the identifier up, or the ledger refuses both
dates, so the row never executes. Without this case, a file with many repeated IDs would take a round trip for each.

If a row other than the last has a date after the latest business day that the gateway knows, or conflicts with a dated record in a standby's outbox, the gateway
orders one read first. That read decides those rows for the whole call, whichever payers it meets. A client that must resend with a
[new fencing token](w1-payment-after-not-found.md) carries the day in `Viewsync-Business-Day`.

## Options that were rejected

| Option | Why |
|---|---|
| Stop the whole queue behind a waiting row | One file of rejected returns would delay all of a member's payments |
| After a takeover, refuse a new row that precedes a recorded one | A file that is sent again on the next day looks the same, and its `future_date` rows must then pay |

For that reason a batch that the caller sends again is a new submission: a row that had used up no ID is judged again, and may execute after rows that are `repeated`.

## Cost

Each waiting row delays the rest of its batch by one round trip. A batch with a future date, and the first dated batches after a close, take one more ordered read.

## Tests

`batch_order_test.go` and `TestGatewaysFenceLateCopiesAndKeepBatchOrder` in the gateway.

**Independent check.** Files stayed in order through three builds of gateways under faults. A client's [automatic retry](w60-automatic-retry-reorders-a-batch.md) did not keep the order after a refused row, and now does apart from [two triggers](w61-retry-after-an-expired-id.md).
The changed tests differ only in signatures and helpers, and are as strict.
