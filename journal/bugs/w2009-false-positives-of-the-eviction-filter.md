# W2009: a new agent's new funding is refused as expired (open)

- **Found by** a review of the journal. It is a stated cost of [W4](w4-liquidity-across-agents.md).
- **Symptom.** After an agent has made far more than 16,384 transfers in one duplicate window, some new IDs of its successor get `expired_date`, with the status `unknown`. Nothing is paid, and another ID works.
- **Cause.** The ledger keeps evicted identifiers in a Bloom filter of fixed size, and refuses whatever that may hold.

## Why it stays

The ledger decides this refusal from the ID alone, so a gateway that has searched history and knows the ID to be new cannot make it settle. That leaves the ledger's rules.

| Option | Why not |
|---|---|
| Hold every identifier exactly | The state would grow with the agent's traffic, and for ever with undated transfers. One leaked token could fill every replica's memory |
| A larger filter | Any state of b bits confuses some sets of more than b identifiers. It must then refuse a new ID or pay an old one, so size only moves the threshold |
| Drop the filter, and let the gateway search history | A gateway of v0.5.0 runs under version 6 and does not search, so it would fund twice |
| A flag by which a gateway states that it has searched | Every gateway decodes every funding, and those of v0.5.0 take an unknown field for a malformed instruction. Their streams would omit a settled funding |

A gateway could instead state that in a refusal record before the funding, which gateways of v0.5.0 accept. That is left to try. The search itself is the obstacle: the ledger no longer knows the blocks
of evicted transfers, so the new agent would read every block since the first funding, and answer 503 meanwhile. Today's refusal comes at once and pays nothing.

**Test.** An expected failure in `TestNewFundingSettlesAfterManyEvictions`.
