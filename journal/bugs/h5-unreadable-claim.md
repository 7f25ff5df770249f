# A new gateway could not find a payer whose claim was offline

Found by an independent test of the outbox. With old history in offline storage, a gateway with an empty disk answered only 504, beside one that was paying.

The payer's address is only in the block of its claim, and claiming in turn needs a complete outbox. The payer now reads its own claim every 10 s, as a standby would.
If that fails while it is otherwise healthy, it orders the same announcement again in its session. The term continues, with its queue and fences.

Keeping the announcement in the ledger's state would have needed a new protocol version and snapshot layout. Ending the term and claiming afresh would have interrupted calls whenever a busy
replica answered late.

The cost is one read of history every 10 s, and one instruction whenever the claim becomes unreadable. `TestNewGatewayFindsAPayerWhoseClaimIsPruned` fails without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
