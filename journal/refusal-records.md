# Refusals as ordered records

## Problem

An execution is an ordered, durable record. A 404 or 409 was promised to be as final, but was recorded nowhere. In its place the gateway had fences in memory, the age of a TCP
connection, the draining of callers' pools, and a header of 3,600 characters. Each inferred the age of a request, and each fix added another inference. A copy that a proxy
held still [paid after a 404](bugs/w1-payment-after-not-found.md), a retry could [reorder a batch](bugs/w61-retry-after-an-expired-id.md), and healthy pools got
[a series of 503s](bugs/l531-refusals-on-pooled-connections.md).

After a 404, one program pays under a new ID and another under the same. The first one's late copy and the second one's request have the same bytes. Only a round trip to a live
caller tells them apart, and a redirect is the round trip that HTTP libraries make by themselves.

| Option | Verdict |
|---|---|
| A 404 is a plain read | The first program pays twice. Kept as `fence=false` |
| A 404 uses up the ID | The second program can never pay, and a read token destroys IDs |
| A cancellation uses up the ID | Chosen, but existing programs never call it |
| A 404 orders a record that a later request may override | Chosen |

## Rules

1. A payment reserves its identifiers, and then reads the outbox once, for holders and records alike. It is signed only if no record is later than its token.
2. A negative response orders a new record, commits it, and then reads the reservations and the outbox again. So either the payment sees the record, or the response sees the payment.
3. A refused row is signed as its record, in its position. No later row of the batch executes without it. A retry repeats the refusals that follow the batch's sequence.
4. Tokens below a floor are stale. The floor rises when records expire, and at a takeover from v0.4.0, whose 404s have no record.

[The model](../docs/internals/model.md) checks them.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| May a repeated refusal reuse its record? | No | A copy with a token from between the two responses would pay after the second |
| Who refuses a future date? | The gateway, after an ordered read | The ledger's refusal has no record. A crash after the next row would lose it |
| When is a request stale? | At its acceptance, as a whole | A check at signing fails a batch in its middle, and its resend reports new rows as repeated |
| A second request with a reserved ID | Waits until the first is accepted or withdrawn | If it joined at once, a withdrawal would break the order of its own rows |
| A batch in several segments | Reserves all rows first | The record of its own first segment made a later one stale, at every resend |
| The floor after a takeover | Inherited through the claim's announcement | With the own claim as the floor, gateways that cannot reach each other [refuse each other's tokens for ever](bugs/h60-fencing-tokens-behind-a-load-balancer.md) |
| How long a 404 is kept | One duplicate window | For ever is 43 GB a day at the rate limit, by estimate |
| How long a future date's refusal and a status change are kept | One duplicate window | The first version kept them for ever. One such record made the rebuild of a lost outbox need its block, even for a member whose payments are all dated |
| When a batch gets its sequence | Only if a row may be refused | Always would upload every batch twice |

The other rejected options were argued, or refuted by the model, and not built.

**A wrong guess.** After a takeover, a gateway repeats a batch whose caller keeps no sequence. The first version gave it the latest block that the gateway knew, on the argument that
repeating a refusal is always safe. It moves no money, but it is a false response: a standby's block could precede the refusal of an earlier submission, and `future_date` came back a week after
the date had opened. `TestGatewaysAgreeWithTheLedger` found that in one of 60 seeds. Now only the payer issues a batch's sequence, after an ordered read, and the gateway keeps it for such a caller.

## Forwarding

A request now carries its own age, so a standby forwards it unchanged and estimates no clock. `httputil.ReverseProxy` does not fit: the request must be kept for the next payer,
and no byte of the response may be relayed before [its code](bugs/x2-keyless-peer.md) is verified. The standby sends the caller's scopes and not its token, because gateways may have
different token files, and because a listener without the key would learn the token. The first version put the remaining timeout in the query, which then leaked into the redirect. It is now a header.

A standby of v0.4.0 still sends remote calls, and `election/remotecall.go` serves them. Refusing them would make that gateway take over at each request, and pay without regard to records.
It never relays a token `0.SEQUENCE`: it hands out the age that a refusal reports, and makes up an age for a caller without a token. So a refusal reports the block as a multiple
of 2^24 ns far below zero. A made-up age is near that only until the next probe, 150 ms later, and is then such a multiple with a probability of 2^-24.

## Costs

The gateway's CPU time for each payment did not rise. These runs of 5 s alternated, with four replicas and the load on the same four cores of a busy machine.

| Load | v0.4.0, µs | With records, µs |
|---|---|---|
| 2,000 single payments a second | 300, 351, 353 | 287, 312, 335 |
| 30,000 a second in batches of 500, which no longer read the outbox twice | 18.9, 24.3, 25.0 | 15.8, 19.4, 21.4 |

- A 404 stores a record where it used to order a read. A 409 for a future date or a dated duplicate takes two ordered requests.
- A caller without a token that pays after a 404 takes one redirect. Its second status change needs the header.
- Without a token, a copy that is held for longer than a duplicate window passes a 404, a `future_date` or a status change. Only a cancellation stops a payment for good.
