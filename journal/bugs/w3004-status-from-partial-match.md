# W3004: a pacs.028 gave a final status from a partial match

Found by independent tests of the client's record, instant payments and reports. It includes W2069.

A request got `ACSC` for a payment that was never made, and `RJCT` for a settled one, if another payment had its `TxId`. It got AG09 for a settled return,
for a received payment, for an ID that v0.3.0 had misread, and for a payment whose payee had rejected it with that code. A gateway that was cut off answered `PDNG` for a payment that its successor had settled.

## Cause

The reader kept four elements and skipped the rest, and an empty saved field matched anything. AG09 followed one search, of the sent payments by their own identifiers.

## Fix

- `Description.FindMismatch` compares everything that the ledger can hold, for status requests and decisions alike. An unknown or sealed value is a mismatch.
- AG09 follows a search of the reserved payments and then of the incoming index, in the order in which payments move. A search that fails gives `PDNG`.
- `OrgnlMsgId` is looked up as the ID of a payment that came in no pacs.008.
- A request about a pacs.004 never gets AG09. Nor does an ID that is not ASCII, in a cluster that began before version 4.
- `PDNG` by transaction ID follows the same check of the paying session as a lookup, and waits while a queued row may only repeat a saved payment.

## Options that were rejected

- `payment.Selector.Matches` as the comparison. It accepts the business day in place of the date, so yesterday's payment that executed today would answer for today's. It also cannot name the element.
- AG09 for a return whose identifiers match no received payment. The original may have left the index while its return is still in the window, and no record fences a return by its original.
- A mismatch for a name or BIC that the payer never gave. Schemes oblige a payee to add its BIC to a pacs.002, so that would refuse ordinary decisions.
- [The earlier design](../status-requests.md) rejected the incoming index because another bank's equal `TxId` would deny the final answer for ever. The stated amount, accounts and payer now narrow the search.

A first version answered `unsearched` before protocol version 5, where the read of reservations is refused. The test of misread IDs showed that.

## Cost

A message with an absent payment orders three more reads in all, in place of one for each such payment, and waits for the incoming index. While that is being built, there is no AG09.

Tests: `internal/gateway/stated_facts_test.go`.

The random client record also sends requests with another amount, and about a return by its original.
- **Independent check.** It found two more false answers, and both are fixed. A JSON payment whose `id` was also its `end_to_end_id` got AG09, and now only a TxId that equals the ID counts as a chance match.
  A request about a refused full return got `ACSC` from the partial return with the same ID, because the original's amount was accepted. That was new in the first fix.

## Two messages with one `TxId`

The ledger stores no `MsgId`, so a request that differed only by `OrgnlMsgId` still got the saved payment's outcome. The second message has either reached a gateway or not.

**It has reached one, and the response was lost.** That is fixed. A transaction that gets `duplicate_id` now also orders a refusal record whose subject is a digest of its `MsgId` and of the holder's instruction.
A pacs.028 probes that subject, and answers `PDNG` with `mismatch`. The record lasts as long as the holder, and survives a takeover and a lost disk. Only a refused transaction pays for it, with one more commit.
The existing record of the refusal was not enough: it does not name the message, so the first message's request would have lost its answer too. A different transaction under the first `MsgId` does have that effect, until the request states `ClrSysRef`, or a UETR that only the saved payment has.
Test: `TestStatusRequestAboutARefusedMessageDoesNotGetTheOutcomeOfAnother`.

An independent check of that fix found two faults on real processes, because the record covered only the ID. After a bank had reused a `MsgId` and a `TxId`, a request with the settled payment's own UETR got `PDNG` for ever.
And a request that named a refused message by a reused UETR alone still got `ACSC`. The ID and the UETR now have a record each, and a request gets `PDNG` if each identifier that it states has one.
Test: `TestStatusRequestTellsARefusedTransactionFromTheSavedOneByEachIdentifier`.

The same check saw a third on real processes. At a successor, a message that reused its predecessor's UETR got `duplicate_id`, and a request about it `ACSC`. Conflicts were recorded only against the member's
own outbox, and only the path for its own payments probed them. `listHolders` now names every holder, and `reportEntry` alone decides whether a request means a payment, whoever sent it.

- The record of a conflict with a predecessor depends on the identifier and not on the instruction, so it can be written while the predecessor's index is incomplete. Waiting for that index
  would have withheld the report of a whole dated message for as long as a block is offline. Such a record is undated, so a rebuild of the outbox needs its block.
- The new test also showed that the successor's own payment with the same `TxId` and no UETR hid the predecessor's payment with the stated UETR, which then got `PDNG`. The UETR now comes first for both.
- A pacs.004 had no such fault. A request about a predecessor's return gets `former owner`, and a conflict among the member's own returns was recorded already.
- A message that gets `unreadable_envelope` is not recorded. It equals the saved payment in every public field, and is usually its resend, whose requests a record would leave at `PDNG` for ever.

Tests: `internal/gateway/inherited_messages_test.go`.

**It has reached none.** The request then has the same bytes, and the cluster the same state, as if the saved payment had come in the named message, unless that payment stored its `MsgId`. These places were examined.

| Where | Why not |
|---|---|
| A field of the transfer | It is a new encoding, which gateways of v0.5.0 take for a malformed instruction |
| A field of the envelope | `SetPlaintext` of v0.5.0 calls an unknown field, or padding that is not zero, unreadable, so the payee would lose the reference |
| The envelope's salt | Its 48 bits would have to mark the salt as a digest, hold the digest, and still keep each key unique. A payment without an envelope has none |
| A record for each message | It cannot tell an unseen message from one that `submit` or an earlier release has sent |
| **A record beside each transaction** | Chosen, although it doubles the instructions of every ISO 20022 payment |
| The gateway's memory or disk | A standby and a rebuilt outbox lack it, so the answer would depend on the gateway |
| `PDNG` for each request that states only `TxId` and `MsgId` | That is the smallest valid request, and ISO 20022 makes `TxId` unique |

The **origin record** is a refusal record in the request that signs the transaction, so it adds no commit. Its subject is a digest of the signed instruction, and its digest covers the `MsgId`.
A pacs.028 without a UETR gets `PDNG` with `mismatch` if the payment has such records and none is of the named message. A resend of the same transaction under a new `MsgId` adds a record, up to 16.
That waits for at most a second, since a known outcome needs no quorum. If it fails, requests that name the new message get `PDNG` until the next resend.

**Cost.** One more instruction of 41 bytes, and one more record in the outbox, for each transaction that the ISO 20022 endpoint executes. Four replicas with their gateways took 2.5 to 2.8 s of CPU time for 50 messages of 1,000 transactions before, and 3.0 to 3.6 s after
(three alternating runs each, on a busy machine). JSON payments and files cost nothing. A repeat takes two more reads of the outbox.
A pacs.028 that states a wrong `OrgnlMsgId` no longer gets a final status. The tests' own requests named `M` for a message `m`, and were corrected.

Tests: `internal/gateway/message_origin_test.go`, whose first was expected to fail. On real processes, a standby of v0.5.0 took over and paid beside such records, and an upgraded one then used them.

**No fix exists** for a payment that a program sent as JSON or through a gateway of v0.5.0, because no upgraded gateway ever saw a `MsgId` for it. A request that names the payment's own message and one that names an
unseen message then differ only in a value that nothing stores, and the first must get the outcome. Expected failure: `TestStatusRequestTellsAnUnseenMessageFromAPaymentWithoutAMessage`.
A payment also lacks its record if a later one of its request had an outdated envelope, which stops the session.

**The files of `submit`** now have origin records. Each batch names its messages in the header `Viewsync-Message-Ids`, which a gateway of v0.5.0 ignores and a standby forwards, and which any program may send.
A request after the batch was rejected, because a pacs.028 matters most when `submit` has died before its outcomes. An XML file no longer uses the payment stream, whose lines have no header, so only one of its batches is in flight.
A batch also ends once its `MsgId`s take 2 KiB. Test: `TestStatusRequestTellsAnUnseenMessageFromASubmittedOne`.

**A predecessor's payments** need no origin record. A request gets their outcome only by UETR, which identifies a payment whatever its message, and otherwise `PDNG` (`TestSuccessorGivesNoOutcomeOfItsPredecessorToAnUnseenMessage`).

## An independent review of the argument

For a payment without an origin record, it shows that no answer is both final and always true. `PDNG` would be true in both runs, so a fix exists: answer it whenever such a payment's request states only `TxId` and `MsgId`.
The table above rejects that for all payments, and does not weigh it for these alone. It would deny the smallest valid request to every program that pays in JSON, and for one window to the payments from before the upgrade.
The false answer needs a bank that reuses a `TxId` within the window, and a second message that reached no gateway. The review changed nothing.
