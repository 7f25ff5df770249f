# A starting gateway answered a revoked token

Found by an independent check of [the earlier fix](x60-revocation-misses-a-gateway.md). A token was revoked while a gateway was down. Until about 0.1 s after its start, that gateway gave it lookups, receipts and statements.

Only calls that needed a payer waited for the first probe.

Reads, returns and repeats of known payments now wait for it too, and the token is then checked again. The first version delayed every payment before it reached the submitter,
which turned the 504 of a short timeout into 503 and gained nothing.

The wait ends 2 s after the start at the latest, which is also its cost: without a quorum no payer can be found, and known outcomes must stay readable. After that, the gateway is one that reaches no other.
`TestStartingGatewayLearnsOfRevocationsBeforeItAnswers` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault.
