# W2009: a new agent's new funding is refused as expired (narrowed)

- **Found by** a review of the journal. It is a stated cost of [W4](w4-liquidity-across-agents.md).
- **Symptom.** After an agent has made far more than 16,384 transfers in one duplicate window, some new IDs of its successor get `expired_date`, with the status `unknown`. Nothing is paid, and another ID works.
- **Cause.** The ledger keeps evicted identifiers in a Bloom filter of fixed size, and refuses whatever that may hold.

## Options

The ledger decides this refusal from the ID alone, so a gateway that has searched history and knows the ID to be new cannot make it settle. That leaves the ledger's rules.

| Option | Why not |
|---|---|
| Hold every identifier exactly | The state would grow with the agent's traffic, and for ever with undated transfers. One leaked token could fill every replica's memory |
| A larger filter | Any state of b bits confuses some sets of more than b identifiers. It must then refuse a new ID or pay an old one, so size only moves the threshold |
| Drop the filter, and let the gateway search history | A gateway of v0.5.0 runs under version 6 and does not search, so it would fund twice |
| A flag by which a gateway states that it has searched | Every gateway decodes every funding, and those of v0.5.0 take an unknown field for a malformed instruction. Their streams would omit a settled funding |

## Fix

In protocol version 6, a refusal record directly before the funding states up to which block the agent has searched, and gateways of v0.5.0 accept such a record. If that block covers every evicted transfer,
the ledger skips the filters of dated transfers. The agent can create money anyway, so its statement needs no proof.

After an `expired_date` for an unexpired date, the gateway scans the window's history for other members' fundings and defundings, and submits again unless it has found the ID or UETR.
A 503 until the end of the scan was rejected, because in a busy cluster it would leave the transfer undecided for hours. The request waits 5 s at most and then gets the refusal as before, and the scan continues for the later ones.
That refusal now has a record, so that no delayed copy settles after the agent has chosen another ID.

**Cost.** From its first such refusal, the agent's paying gateway reads the blocks of the window once in each term, and holds those identifiers in memory.

**Test.** `TestNewFundingSettlesAfterManyEvictions` in `internal/gateway`, with an expected failure for an offline block.

## Undated transfers and lookups

The filter of undated transfers was never skipped, because its search seemed to need all history. It needs only the earlier agents' blocks with undated records, which are linked.
A new query names those agents. If the search of the window has not sufficed, the gateway follows their links from the window's start, and states that in the record, so that the ledger skips both kinds of filter.
The query bounds each agent's last block by the window's start, because replicas would not agree on that of a member which is still paying. It also names an agent whose undated records are still held, since the next funding may evict one.

A lookup whose identifier a filter may hold uses the same two searches, and gets its 404 if they are complete and lack it.

**Cost.** From the first false positive of a funding or a lookup, the agent's paying gateway reads those blocks once in each term, and holds their identifiers in memory. Such a lookup waits up to 5 s before a 503.

**Test.** `TestNewFundingSettlesAfterManyUndatedEvictions`. On four real replicas, after 300,000 evicted undated fundings with UETRs, all 2,000 new IDs of the next agent settled, and three evicted ones were refused.
With the ledger ignoring the second search, 3 of those 2,000 got `expired_date`.

## What remains

The refusal and the 503 stay while a scan is incomplete or one of its blocks is offline. No answer exists then: two histories that differ only in an unread block can give the same filter, and one must pay while the other must not.

**Independent check.** On four real replicas, a third agent's resends of 180 evicted undated fundings paid nothing by ID, by UETR or with a date, although their agent had rotated its key among them. Their lookups got 503, and unknown IDs 404.
The search does not lift the older rule that a successor must date its transfers once an undated one of another agent is evicted. Such a transfer got `expired_date`, and settled under the same ID with a date.
