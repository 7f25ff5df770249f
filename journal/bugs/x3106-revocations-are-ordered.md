# X3106, with X2026: a revoked token paid at a gateway that had missed the revocation

An independent test of suspected faults paid with a revoked token at a standby that had been down, at one that could not reach the other gateway, and after a restore
from an older backup. Only probes between running gateways carried revocations.

| Option | Result |
|---|---|
| A set of revocations in the ledger | Rejected at first, because it protects nobody before a new protocol version is active. It was [added later](#reads-and-decisions) |
| Hashes in the announcement of a claim | Rejected. 512 bytes hold about 45, a gateway of v0.5.0 drops them, and a rotation of the gateway key makes them unreadable |
| An undated refusal record | Rejected. The rebuild of an outbox would need its block for ever |
| A dated refusal record, repeated on each business day and in each term | Chosen. A gateway pays only with a complete outbox, so it has every record, and no rule of the ledger changes |

The record's subject is a hash of the secret's hash, and its digest a hash of that subject. A caller can cause a refusal record with any subject, but cannot choose its digest, and so cannot revoke a token.
A gateway looks up its own tokens after it has reconciled its outbox and before its term starts, and later whenever its tokens or its outbox change.
A term that is superseded before it has recorded its revocations asks for the paying session again, unless it reaches its successor.

Limits: a revocation is recorded only once an upgraded gateway that knows it has paid. Before protocol version 6, its record expires if no such gateway pays for a whole duplicate window.
An old token file that is copied to a running gateway which never knew its revocation works for up to 150 ms.

Cost: one record of about 60 bytes for each revocation, term and business day, and one read of the outbox before a term. Other members can count a member's revocations. Payments do no extra work.

Tests: `TestGatewayThatMissedARevocationRefusesTheFirstPayment` and `TestIdleGatewayLearnsARevocationFromItsOutbox`.

## Reads and decisions

These need no term, so a gateway served them to the revoked token until its outbox had caught up. Waiting for the outbox is no fix: its rebuild can take hours, and every incoming instant payment would expire meanwhile.

From protocol version 6 the ledger keeps the IDs of a member's latest revocation records, and a query lists them. That adds no instruction. A gateway asks f+1 replicas before its first response, and again with each poll that finds its
outbox behind or its tokens changed. One replica's word suffices, because none can compute the ID of a valid secret. A decision or setting also waits while the gateway has heard from neither the cluster nor a paying gateway for 6 s,
since it would execute as soon as the cluster is back.

| Option | Why not |
|---|---|
| Renew the claim with the records in its block, which a starting gateway reads anyway | Each renewal ends the requests that standbys have forwarded, and the block may be pruned |
| A Bloom filter for each member | A hit proves nothing, so a valid token could wait for the outbox, and each member would pay for the full size |

On four real replicas with a million payments, a standby that started with an empty outbox answered 1,153 reads of the revoked token before the fix, and none after it.

Cost: 12 bytes of state for each revocation, up to 1,024 for a member and 256 for a participant. Beyond that the oldest are only in the outbox. A standby under load makes one more query every 500 ms.

**No fix exists** for a gateway that has missed a revocation and reaches neither f+1 replicas nor another gateway. Its disk and its inputs equal those of a gateway whose token is valid, and that one must
return the outcomes that it knows. The same holds for a few polls if f replicas lie and the other one lags. `TestCutOffGatewayThatMissedARevocationRefusesReads` is expected to fail.

Tests: `TestGatewayThatMissedARevocationRefusesReadsBeforeItsOutboxHasCaughtUp`, which was expected to fail, `TestDecisionAtACutOffGatewayWaitsForTheRevocationsInTheLedger` and `TestLedgerHoldsTheLatestRevocationsFromVersion6`.

## An independent review of the argument

It shows a trade-off, and no impossibility. Decisions already wait once a gateway has heard from nobody for 6 s, and reads could too. That would bound this case at 6 s, and would take the known outcomes from every valid token during each outage,
when callers need them most. With that requirement the argument holds. The token can only read meanwhile, because payments and decisions wait.
