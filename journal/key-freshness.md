# The age of keys and owners

## Problem

An envelope cannot be recalled: even an attempt that the ledger refuses stays in the history. The gateway encrypted for the keys and owners that it last knew, and that knowledge had no bounded age
([X3103](bugs/x3103-retired-key-opens-later-payments.md)). A steady load was to pay no further round trip.

## Options

| Option | Result |
|---|---|
| Let the table expire when a poll of f+1 replicas fails | f+1 correct replicas can be stale beside a working quorum, so the bound would be no promise |
| Poll a quorum | A gateway that reaches only f+1 replicas could no longer pay, and each participant would connect to 21 of 31 voters |
| An ordered read before each group | A second commit for every payment |
| An ordered read each second in the background | Idle gateways would make blocks, and 14,000 participants share the capacity of one member |
| **Use the gateway's own requests as the ordered read** | Chosen |

A request that was sent at time t and executed in block s proves that every block which was saved before t is below s. Replicas that have executed s therefore answer as of t or later. The gateway
seals with that answer until t + 2 s. The time counts from the sending, so a reply that was delayed for a minute confirms nothing. The clock is the one that keeps running in a suspended machine.

When the answer is older than 1 s, the next reply starts a query in the background. A payment waits only after a pause of 2 s, or while a commit and a query together take longer than that. It then orders a read,
and is satisfied by any read that began less than 2 s before it arrived, so a slow cluster cannot starve it. A payment without private details never waits. The poll of idle gateways is gone.

The commands that retire a key or hand one over wait 2 s before they return, so that "after the command" needs no further condition.

## Cost

The builds before and after ran alternately, three times each. Four replicas with their gateways shared four cores with the generator and with other work, on loopback and with their data in memory.
The loads ran for 6 s through `bench --gateways`, and each of the last two rows is the median of six payments.

| Load | Median before, ms | After, ms |
|---|---|---|
| 1,000 single payments a second | 12.8, 8.1, 12.9 | 10.4, 6.7, 9.6 |
| 20,000 a second in batches of 100 | 6.0, 5.5, 7.0 | 6.1, 5.0, 7.5 |
| One payment every second | 5.4, 4.4, 5.0 | 7.0, 5.0, 5.9 |
| One payment every 2.2 s | 6.5, 5.0, 5.4 | 9.0, 11.1, 12.2 |

Under load the difference is below the noise. A payment after a pause takes about twice as long. A wide-area network and 31 replicas were not run.

A gateway needs no more replicas than before. While it has no quorum, a payment with private details waits unsigned in place of signed, so its caller gets the same timeout, and it settles one commit and one query later after the outage.

## Keys of participants

Reading a group of 64 participants again costs about 9 KB from each of f+1 replicas. A bank that pays all 14,000 would, by that count, read 21 MB each second from 31 voters. The answer now also has the number of sets of keys that
all participants have had, which only grows, so one small query confirms every group. Each group keeps the number of its own answer: with one number for the whole cache, a group from a slower replica could have stayed stale for ever.
A replica of v0.5.0 ignores the request for the number, and the groups in use are then read again.

## Handovers

`keys rotate` leaves `gateway.key.next` in place until the ledger holds the handover ([L3101](bugs/l3101-rotation-destroys-gateway-key.md)). A reader believes that an own key has no handover for the same 2 s
([W3102](bugs/w3102-own-payment-shown-as-sealed.md)).
