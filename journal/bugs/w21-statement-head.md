# W21: a valid cursor was called damaged, and a statement failed during a reassignment

**Found by** an independent test of the gateway's stored data.

| How it showed | Cause | Fix |
|---|---|---|
| `statement --cursor` said "the cursor is damaged" while the own replica lagged | The cursor ended after the head, which was an unordered read of that replica | The head is an ordered read unless the replica has closed the day |
| A statement of the open day got 503 and blamed the index | `Reassigned` was read later than the closing balance | The head holds the digest of the open day's summary. If the day that is read has another, a later head is ordered |

Deriving the reassigned amount from the entries was rejected: the check against the closing balance could then never fail.

**Elsewhere.** [Exports](w11-incomplete-exports.md) had the first mistake. A closed day and the offline sources read one state.

**Cost.** The command needs a quorum for the open day. A statement that overlaps a close or a reassignment orders one more read.

**Tests.** `TestOpenSelectionNeedsAQuorumOrFailsOffline`, `TestReassignmentAfterTheHeadMovesTheHead`.

**Independent check.** Both first cases hold. A statement of the open day works among mixed builds, and fails at its timeout without a quorum. Payments do not change
the open day's digest, so load cannot repeat the read. No existing test was changed.
