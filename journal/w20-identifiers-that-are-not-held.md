# Identifiers that no record holds

The changelog admitted both cases, and a review of suspected bugs reproduced the first. Neither is fixed.

## A UETR under 446c0b1

A pacs.008 payment with a `TxId` settled under 446c0b1. After the upgrade, its UETR pays again under another `TxId`.

That build sent one identifier, so the UETR reached no block, outbox or log. Two histories that differ only in that UETR leave identical bytes everywhere, and the
later payment is a duplicate in one and new in the other. No rule can answer both correctly. Refusing equal accounts, amount and reference would refuse every standing order
and still miss a changed amount. The identical resend is recognized by its `TxId`.

## A dated ID without its date

After the duplicate window, the identical resend gets `expired_date`. The same ID without its date, or with a later one, is a new payment.

Refusing that needs every dated ID for ever: 3.5 billion a day at 40,000 a second, in each outbox, and all history online for each rebuild. The window exists to bound
exactly that, and the API documents the reuse of IDs after it. A caller that needs a permanent ID omits the date from the start.

`TestUETRThatVersion1DidNotStoreIsRefused` and `TestExpiredIDIsRefusedWithoutItsDate` show both as expected failures.
