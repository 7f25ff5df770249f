# M3406: the manual contradicts itself or the programs

Two independent tests of 2b459886 found them: one listed the manual's promises and their 18 contradictions, and one connected a bank by the manual alone and met 15 further faults.
The cause is that a fact stood on several pages, and a change updated only one. No test can compare prose with behavior, so `go test ./deploy` checks only the links.

## Contradictions

| Subject | Resolution |
|---|---|
| Nobody debits another member's account, but the settlement agent defunds any | The fault model and the ledger's page name the agent. Defunding is intended; that a faulty agent can abuse it stays open as W3017 |
| An ID never settles twice; a 404 stops every earlier request; a cancellation's response is final | Resolved with W2001, W3017 and W3006 |
| Faulty leaders cost under 5 s; an origin cannot frame a leader | The promises stay, and the exceptions are the bugs R1201 and R1204 |
| A flooder uses up only its own budgets | The fault model adds that valid requests within a budget lower the peak. The thin link is R8 |
| Payments continue by themselves | The fault model names the confirmation of the clock after a halt of 25 hours |
| Any changed field is `duplicate_id` | The API's page links to the exception, which is W3005 |
| Who opens an envelope; references are encrypted | Resolved with X3103. The README now says that this is about payments' references, since a funding's is public |
| The age of block time stood in three versions | One table remains, in the protocol's page |
| A quorum or f+1 voters sign a checkpoint | f+1 |
| Back up everything but `data/`, which holds the audit log | The page on keys links to the one table of backups |
| The pause of the activation of version 5 stood with two figures | Rewritten with R1303 |
| The status window is 1 s up to 50 replicas | Up to 100 voters |
| `/livez` and a stalled event loop; the conditions of `/readyz` | The pages for operators now have the conditions of the handler |
| `ambiguous_account` was missing from the error codes | Added |

## Other faults

The move of a participant, the recovery from more than f lost disks and the advice for a camt.056 were fixed with W3003, L3016 and W3005. The pages now also say:

- that a stream sends `error` when its gateway stops, and that the client then reconnects with its cursor;
- that a funding of an opened account that is no IBAN needs `--owner`;
- that unreadable details hide the customer's IBAN;
- which port a separate gateway's unit serves metrics on, which commands take `--peer`, and which need `client.key`;
- that `gateway_token_invalid` can mean a revocation at another gateway;
- what a return's `instruction_id` is, how much earlier a payment's `time` can be, and that turnover includes a member's payments to itself;
- that `bank-code CODE none` leaves a mapping in use.

A model that wrote none of these changes ran three of the statements and read the rest. It found that two sentences presented bugs as design. The one on thin links (R8) was removed.
The exception to `duplicate_id` stays in the manual, because an integrator needs it, and stays a known issue (W3005).

The example that closes an account uses another name than `examples/curl/payment.sh`. The page on privacy still described W1790 as current, and now limits it to protocol version 5.
