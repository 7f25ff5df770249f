# W20: identifiers that no record holds (open)

The changelog admitted both cases, and a review of suspected bugs reproduced the first. Neither can be fixed. The first stays open, and the second is the definition of the duplicate window.

## A UETR under 446c0b1

A pacs.008 payment with a `TxId` settled under 446c0b1. After the upgrade, its UETR pays again under another `TxId`.

That build sent one identifier, so the UETR reached no block, outbox or log. Two histories that differ only in that UETR leave identical bytes everywhere, and the
later payment is a duplicate in one and new in the other. No rule can answer both correctly. Refusing equal accounts, amount and reference would refuse every standing order
and still miss a changed amount. The identical resend is recognized by its `TxId`, and a UETR that was the ID by either.
Answering `unknown` is no way out: any new UETR may be a lost one, so a member that paid under 446c0b1 could never send a UETR again.

Protocol version 5 does not help: a new rule has the same bytes to work with. **The step that avoids it:** resend a payment of v0.1.0 only with its first `TxId`, and look it up by that.

## A dated ID without its date

After the duplicate window, the identical resend gets `expired_date`. The same ID without its date, or with a later one, is a new payment.

No bounded memory can refuse it. There are more sets of expired IDs than states, so two sets share a state, and an ID that is in only one of them gets the same answer after both: it pays twice, or a new payment is refused.

| Way out | Why it fails |
|---|---|
| Answer `unknown` if in doubt, from a filter as for [liquidity](w4-liquidity-across-agents.md) | Refusing only one new ID in a million takes at least 20 bits for each expired one. At 40,000 payments a second that is 8.6 GB a day, for ever. A fixed filter ends by refusing every payment |
| Keep every ID in the outbox | It grows in the same way, and each rebuild needs all history online. The ledger has dropped the digests that prove expired partitions |
| Either, for a small member | Every release since dates exist documents that an ID is free after the window. A program that restarts its numbering, say each year, sends the same bytes as this resend, and must be paid |

A caller that needs a permanent ID omits the date from the start.

`TestUETRThatVersion1DidNotStoreIsRefused` is an expected failure. `TestDuplicateWindowHoldsADatedIDThroughItsLastDay` tests the definition.

## An independent review of the argument

Both arguments hold. The UETR is in no stored byte, and the second is [that of W2001](w3017-conditions-of-the-promises.md#a-dated-id-pays-again-after-the-window).
