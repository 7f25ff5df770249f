# A return of protocol version 2 that settled twice

The changelog admitted it, and a review of suspected bugs reproduced it. Under a4ee3aa a member returned payment X by its ID, without a date. After the upgrade
and the duplicate window, the payer used X again. The identical resend then paid back the new payment.

## Cause

Version 2 gives a return its original's date, so the outbox dropped an ID that its caller takes for permanent. The gateway knew of the risk, but only changed
the status of refusals to `unknown`.

## Fix

Before a gateway signs a return without a date or a position in such a cluster, it reads the IDs of the member's dated returns from the blocks of versions 2 and 3.
A match gets `expired_date` with the status `unknown`. The read starts with the first such return, and its result stays in memory.

From version 4, the ledger records a return in the form of version 2 as undated, so a gateway of a4ee3aa makes no further such IDs.

| Option | Why not |
|---|---|
| Refuse every such return | It ends returns by identifier in every upgraded cluster, for good |
| Keep the records when their partition is dropped | Released gateways have dropped them, and the ledger has no digest that would prove a copy |

Payments and fundings always carry their caller's date, so only returns had this fault.

## Cost and limits

In a cluster that began before version 3 and is older than the window, new returns without a date or a position get 503 after each start of a gateway until it has read
the member's history of those versions, and for as long as a part of that is offline. Memory grows by a hash of 16 bytes, in a map, for each of those returns.

The first fix read only version 2. It missed a return that a gateway of a4ee3aa signed under version 3, or that was in flight at its activation.

## Tests

`TestResentReturnOfVersion2NeverPaysBackALaterPayment` settles the resend without the fix. `TestReturnOfAnEarlierGatewayNeverPaysBackALaterPayment` covers
the later versions, and `TestReturnsAreReadFromVersions2And3` the range of blocks.

**Independent check.** The change was read, with no find. No existing test changed.

A second check ran the cost. With those blocks offline at every replica, a new return by ID gets 503, where 7ebecb2 settles it.
Nothing else tells it from a resend, so the refusal stays. The IDs are now [stored](h110-returns-need-old-history.md) after the first read.
