# H3723: a pacs.002 did not pass the connection limit

Found by an independent test of clients' requests, on real processes and without a fault.

A gateway with 1,024 open files got 900 instant payments whose payee was silent. A decision in JSON then passed its connection limit, but the same decision as a pacs.002 got 503, in both of two runs.
The payments to a bank that speaks ISO 20022 would have expired for as long as its own waited.

## Cause

The [exception for decisions](../reservation-feed.md#wrong-guesses) went by the route, and `/v1/iso20022` also takes payments.

## Fix

The gateway reads the first 64 KiB of such a message. A pacs.002 shares the reserve of decisions, and any other gets the same 503 as before. The first fix caused [H3761](h3761-uploads-take-the-reserve-of-decisions.md).

## Cost

At the limit, a refused message takes up to 64 KiB of memory during its upload.

Test: `TestOnlyAMessageWithDecisionsPassesTheConnectionLimit`.
