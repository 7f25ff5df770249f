# Token expiry and limits

## Problem

In a trial of the product, a token for payroll could pay any amount from any of the member's accounts, for ever.

## Where the limits are checked

| Option | Result |
|---|---|
| At the gateway that receives the request | Rejected. A standby forwards a body without decoding it, so it would need a second decoder for JSON, streams and ISO 20022, and it cannot tell whether a payment is already saved |
| In the dispatcher, on each instruction that is about to be signed | Rejected. It knows the debtor of every return, but a batch with returns executes in segments, so a refusal could follow rows that have paid |
| At the paying gateway, on the decoded rows, before any is queued | Chosen. Every route that moves money passes `executeTransfers`. Grouped single calls use the same `checkRowLimits` to leave their group |

The paying gateway may lack the token file, so a standby forwards the limits in a header that the term's code covers. The header
bounds the list to 4,000 bytes, about 150 IBANs. A payer refuses a limit that it does not know. A payer of v0.4.0 accepts no
request that is forwarded in this form, so none ignores the header.

The cost of checking before a return is resolved: a token with a list of accounts must name the return's `debtor`.

## A refusal is no outcome

A payment can be saved with one token and resent with a narrower one. A plain 403 would invite the caller to pay it again by other
means. So a row beyond the limits is first looked up. If it is saved with the same content, it passes, since it cannot execute again. If it is
queued, the request waits for it. Only otherwise is the request refused, after an ordered read that shows that the gateway still pays.
An earlier request may still be on its way, and other rows of the batch may be saved, which the message says.

Cancellations were not limited at first, which [X3105](bugs/x3105-restrictions-fail-open.md) has changed. They move no money, and the rule "cancel until you get an outcome" must end for a refused payment too.
A limited token could use up any payment ID anyway.

Making the refusal a row's outcome, like `future_date`, would need a new reason in the ledger's records and in every client.

## Expiry

An expiry is handled like the end of a rotation's overlap: it is recorded as a revocation before the first 401, so a clock that steps back
revives nothing. The price is that a clock that steps far ahead ends tokens early and for good, at all of the member's gateways.
Renewing a token therefore also replaces its secret.

The file keeps `format_version = 1`. Release v0.4.0 refuses unknown fields, so there a restricted token grants nothing.
