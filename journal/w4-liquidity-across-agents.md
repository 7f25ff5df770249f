# Fundings that a new settlement agent resent

Independent tests of clearing and of recorded client histories found four faults, and a review of suspected bugs the fifth.

| How it showed | Cause | Rule of protocol version 4 |
|---|---|---|
| A rejected funding settled at the next agent, beside its replacement | The ledger held only settled transfers | It holds an agent's rejections too |
| A repeat had no `business_day` | The result had none | It has the day of the first block |
| A former agent was told `not_authorized` for a settled funding | Only the agent's transfers were compared | Any member's equal transfer gets the first outcome |
| A resend before the vote was reported rejected for good | That `not_authorized` was recorded, so the outbox answered | It uses up no ID, and so is a 409 |
| An evicted ID settled again with a later date, or none | Only the dates of evicted records were kept | A Bloom filter for each agent holds their identifiers for the window |

## Compatibility

Every gateway decodes every member's transfers, and 7ebecb2 refuses an unknown tag or reason. It also reports any repeated position as
settled. The first design, a tag for the first reason, would therefore have stopped its streams. The new values use existing tags
(`payment/repeat.go`). A gateway of 7ebecb2 answers a repeated rejection with `rejected` and `duplicate_id`, and a repeated settlement as before.

## Cost

A full quota of fundings took 7.6 to 9.0 times as long as transfers, from 7.5 to 8.3 (three runs each on a busy machine; the limit is 10).
An agent with over 16,384 transfers in a window, or as many undated ones, adds 1 MiB to the state. Its successor's new ID is then taken for an evicted one,
and gets `expired_date`, with a computed probability of 1% after 50,000 evicted identifiers in the window, and 37% after 200,000. Another ID then works.
If an earlier version evicted dated records within the window, their identifiers are lost, and a new agent waits for the end of that window.

## What remains

- An undated ID that was evicted more than a window ago settles again if a new agent adds a date. The identical resend is refused for ever. A bounded state
  cannot tell unboundedly many IDs from new ones, and a filter without expiry would let one leaked token of an agent stop all its successors for good.
- Versions 2 and 3 stored no rejection, and their rules cannot change. A transfer that they rejected still executes at a new agent, and a
  `not_authorized` that they recorded stays in that outbox. The ledger does not even know who was an agent then, so the only safe rule would
  refuse every undated funding of every upgraded cluster.

`TestUndatedIdentifierIsRefusedLongAfterItsEviction` and `TestRejectionBeforeVersion4IsRepeatedAtANewAgent` show both, as expected failures.

Only liquidity moves between members' ID spaces: a successor's returns after `reassign-accounts` are bounded by the original's amount.

## Tests

`TestEveryMemberGetsTheFirstOutcomeOfAFunding`, `TestEvictedIdentifierIsRefusedWithAnyDate` and `TestEvictionBeforeVersion4StopsANewAgentForTheWindow`
fail under the rules of version 3. The reference ledger has the new rules, apart from eviction, and 200 more random histories reach version 4.

**Independent check.** Payers and standbys of this build and of 7ebecb2 served each other under versions 3 and 4, also after their outboxes were deleted. No funding settled twice, but [repeated rejections were listed as events](w42-repeated-rejection-in-streams.md). The checker keeps its first 200 seeds, and is as strict.
