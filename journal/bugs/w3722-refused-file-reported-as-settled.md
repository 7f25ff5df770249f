# W3722: a pacs.008 file that had got `duplicate_id` was reported as settled

Found by an independent test of clients' requests, on real processes and without a fault. It is a further case of [W3004](w3004-status-from-partial-match.md).

`viewsync submit` sent a pacs.008 that reused the `TxId` of a settled one, and printed `duplicate_id`. A pacs.028 that named the second message then got `ACSC`, in both of two runs.
The same message over HTTP gave `PDNG` with `mismatch`.

## Cause

`submit` and `cancel` send a message's transactions as JSON, which has no `MsgId`. Only the ISO 20022 endpoint recorded a refused message.

## Fix

Both commands send the `MsgId` and the identifiers of each such transaction to `POST /v1/iso20022?conflicts=true` before they print its outcome. They select these transactions with the function that the endpoint uses.

| Rejected | Why |
|---|---|
| A field in each payment | A gateway of v0.5.0 refuses an unknown field, and every row would pay for a rare case |
| A route of its own | A paying gateway of v0.5.0 gives a standby no authenticated response to an unknown route, so the command would time out during an upgrade |
| Resending the transaction with its `MsgId` | If the other payment had left the window meanwhile, the resend would pay after later rows of the file |

## Cost

One more request and commit for each batch of an XML file that has a `duplicate_id`. A gateway of v0.5.0 refuses the request, and the commands then continue without the record.

A message that has the same `TxId` twice, in different batches of a large file, now gets `PDNG` for the settled one too, unless the request states `ClrSysRef` or a UETR of its own.

Test: `TestStatusRequestAboutARefusedFileDoesNotGetTheOutcomeOfAnother`.
