# X3106, with X2026: a revoked token paid at a gateway that had missed the revocation

An independent test of suspected faults paid with a revoked token at a standby that had been down, at one that could not reach the other gateway, and after a restore
from an older backup. Only probes between running gateways carried revocations.

| Option | Result |
|---|---|
| A set of revocations in the ledger | Rejected. It needs a new protocol version and state for each member, and protects nobody before that version is active |
| Hashes in the announcement of a claim | Rejected. 512 bytes hold about 45, a gateway of v0.5.0 drops them, and a rotation of the gateway key makes them unreadable |
| An undated refusal record | Rejected. The rebuild of an outbox would need its block for ever |
| A dated refusal record, repeated on each business day and in each term | Chosen. A gateway pays only with a complete outbox, so it has every record, and no rule of the ledger changes |

The record's subject and digest are a hash of the secret's hash. A caller can cause a refusal record with any subject, but cannot choose its digest, and so cannot revoke a token.
A gateway looks up its own tokens after it has reconciled its outbox and before its term starts, and later whenever its tokens or its outbox change.
A term that is superseded before it has recorded its revocations asks for the paying session again, unless it reaches its successor.

Limits: a revocation is recorded only once an upgraded gateway that knows it has paid. Its record expires if no such gateway pays for a whole duplicate window.
Reads and decisions need no term, so a gateway serves them until its outbox has caught up. Making them wait was rejected:
the rebuild of an outbox can take hours, and every incoming instant payment would expire meanwhile. An old token file that is copied to a running gateway which never knew its revocation works for up to 150 ms.

Cost: one record of about 60 bytes for each revocation, term and business day, and one read of the outbox before a term. Other members can count a member's revocations. Payments do no extra work.

Tests: `TestGatewayThatMissedARevocationRefusesTheFirstPayment` and `TestIdleGatewayLearnsARevocationFromItsOutbox`.
