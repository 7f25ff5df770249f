# Status requests and decisions in ISO 20022

## Problem

A pacs.028 was a lookup of `OrgnlTxId` as a payment ID. It answered `RJCT` with AG09 for a settled payment whose `transaction_id` differs from its ID, and for a forgotten payment if the request had no date.
It answered `ACSC` for a refused payment that shares only its `TxId` with a settled one. A pacs.002 settled a reservation from inside a test envelope, with a misspelled status, or with the `OrgnlTxId` of another payment.

## Finding a transaction ID

| Option | Result |
|---|---|
| Never answer AG09 without a UETR | A bank that sends only pacs.008 would lose the final answer that the message exists for |
| Make `transaction_id` unique | It refuses payments that v0.4.0 accepted |
| **Index it, and fence it like an ID** | One more index entry and one more probe, only for a payment whose `transaction_id` differs from its ID |

The entry has a key of its own, so the many payments that may share a transaction ID slow no payment's probe. A marker of a missing value is not indexed. The one-time pass that adds keys to an outbox of v0.4.0 adds this one too.
The fence is the lookup record of the same text as a payment ID, which such a payment now probes. It also precedes the report of a rejection, since a second attempt under another ID may be on its way.
The queue counts its payments by transaction ID, so the rule of [refusal records](refusal-records.md) holds: the request sees the payment, or the payment sees the record.

Several matches, or one whose end-to-end ID or amount contradicts the request, get `PDNG`. Neither `ACSC` nor `RJCT` would be known to be true.

## A request without a date

AG09 needs a day from which the record would still exist: the stated settlement date, or two days before `AccptncDtTm`, or else the ledger's first day. So a request with neither gets AG09 only while no record can have expired.

## A payee's request (W1791)

A payee that asked about a settled incoming payment got AG09, because a gateway finds only the payments that its member has sent.

| Option | Result |
|---|---|
| Search the incoming index too | Rejected on paper. It lacks reserved payments, may be deferred for hours, and another bank's equal `TxId` would deny the final answer about an own payment for ever. Nor can a gateway fence another member's payment that is still on its way |
| Require an own debtor account in `OrgnlTxRef` | Rejected on paper. It costs a query for each transaction, and a bank would have to add an element to its requests |
| **Answer AG09 only if `OrgnlMsgId` is stated** | A message ID is known only to the two ends of one hop. The payee has that of the incoming document, which is refused, so any other one claims a message that the member has sent. Without one, or with `NOTPROVIDED`, the answer is `PDNG` |

The gateway stores no `MsgId`, so it cannot check that claim. A payee that invents one is told, truly, that it has sent no such payment.

## Decisions

A pacs.002 passes the envelope rules of a pacs.008, and an unknown child of a group or a status is refused by name. Its identifiers and amount are compared with the reserved transfer before anything is signed.

[W3004](bugs/w3004-status-from-partial-match.md) later added the search of incoming payments, and the comparison of every stated element.
