# W4: fundings that a new settlement agent resent

Independent tests of clearing and of recorded client histories found four faults, and a review of suspected bugs the fifth. The first fix left the last two.

| How it showed | Cause | Rule of protocol version 4 |
|---|---|---|
| A rejected funding settled at the next agent, beside its replacement | The ledger held only settled transfers | It holds an agent's rejections too |
| A repeat had no `business_day` | The result had none | It has the day of the first block |
| A former agent was told `not_authorized` for a settled funding | Only the agent's transfers were compared | Any member's equal transfer gets the first outcome |
| A resend before the vote was reported rejected for good | That `not_authorized` was recorded, so the outbox answered | It uses up no ID, and so is a 409 |
| An evicted ID settled again with a later date, or none | Only the dates of evicted records were kept | A Bloom filter for each agent holds their identifiers for the window |
| An undated ID settled again with a date, a window after its eviction | That filter expired undated identifiers too | A second filter holds them for ever |
| A funding that version 2 or 3 had rejected settled at the next agent | Those versions held no rejection | At the activation, each partition of an agent that counts more than its held transfers closes its dates to other agents |

## Compatibility

Every gateway decodes every member's transfers, and 7ebecb2 refuses an unknown tag or reason. It also reports any repeated position as
settled. The first design, a tag for the first reason, would therefore have stopped its streams. The new values use existing tags
(`payment/repeat.go`). A gateway of 7ebecb2 answers a repeated rejection with `rejected` and `duplicate_id`, and a repeated settlement as before.

## Cost

A full quota of fundings took 7.6 to 9.0 times as long as transfers, from 7.5 to 8.3 (three runs each on a busy machine; the limit is 10).
An agent with over 16,384 transfers in a window, or as many undated ones, adds 1 MiB to the state. Its successor's new ID is then taken for an evicted one,
and gets `expired_date`, with a computed probability of 1% after 50,000 evicted identifiers in the window, and 37% after 200,000. Another ID then works.
If an earlier version evicted dated records within the window, their identifiers are lost, and a new agent waits for the end of that window.

The filter for undated identifiers takes another 1 MiB. A bounded state cannot tell unboundedly many IDs from new ones, so one leaked token could have saturated it and stopped all later agents for good.
Expiry avoided that, but paid twice without notice. A motion that cleared the filter was built and removed: it was a new feature, and after the vote an ID could settle twice.
Now an agent must date its transfers once its filter holds a million identifiers, which is nine years at 300 a day. A successor then finds about 2% of its new identifiers refused (`TestAgentCannotSaturateItsUndatedFilter`).

A partition does not tell a rejected funding from an ordinary payment. In an upgraded cluster, an agent whose predecessor made undated payments must therefore
date its transfers, even if it took over before the upgrade. An agent that takes over on the day of the activation may have to wait for the close, as may one that took over earlier and has settled nothing.

## What the ledger cannot refuse

- An ID that version 2 or 3 rejected, or evicted as undated, executes if a new agent gives it a date after its agent's term or the activation.
- A rejection executes at a new agent if its agent's term ended before version 4 without a settled transfer. So does a `not_authorized` that those versions recorded.

No rule of the ledger can refuse these and accept a new funding. Take two histories of version 3 that differ only in one recorded transfer of a member: in one it is the rejected or evicted funding X, in the other a funding Y or a rejected payment.
Their states differ only in the SHA-256 digest of a whole partition, which no rule can test for X, and the rules of those versions are fixed. X must be refused after the first and settle after the second.

**Failed attempt.** Refusing in both histories is safe, and was built for the second case: every member counted as a former agent. Its test then passed. But one ordinary payment of any member before the upgrade
stopped the only agent that the cluster ever had: its undated fundings for good, and its dated ones until the close. For the first case, the same rule refuses every funding of every later agent.

## The gateway refuses it

Only history has the identifiers. A search of it was first rejected, because one offline block would stop all fundings for good. [W1104](w1104-unclean-funding-id-across-agents.md) then showed the exit:
the operator declares the list. `dispatch.EarlyLiquidityIndex` now reads the blocks of versions 2 and 3 at the first funding, and keeps the other members' recorded transfers in a signed file.
An equal transfer gets the first outcome, and any other with the ID or UETR gets `duplicate_id`. A recorded `not_authorized` does not count: its sender was not the agent, and version 4 lets it use up no ID either.

**Cost.** Nothing links the blocks that have fundings, or names the former agents. So even an agent without a predecessor reads every payment of those versions once, or declares an empty list, and its
fundings get 503 until then. The time of that read in a large cluster has not been measured. A cluster that began with version 4 reads nothing. A gateway of v0.5.0 keeps the bug.

**Tests.** `TestFundingThatVersion3RejectedDoesNotExecuteAtANewAgent` and `TestDeclaredLiquidityIDsReplaceTheHistoryOfVersion3`. They replace two expected failures that asked the ledger itself to refuse.

## Tests

`TestEveryMemberGetsTheFirstOutcomeOfAFunding`, `TestEvictedIdentifierIsRefusedWithAnyDate` and `TestEvictionBeforeVersion4StopsANewAgentForTheWindow`
fail under the rules of version 3. `TestUndatedIdentifierIsRefusedLongAfterItsEviction`, `TestRejectionBeforeVersion4DoesNotExecuteAtANewAgent` and
`TestRejectionOfAnAgentThatWasReplacedBeforeVersion4DoesNotExecute` fail without the last two rules. The reference ledger has the new rules, apart from eviction, and 200 more random histories reach version 4.

**Independent check.** Payers and standbys of this build and of 7ebecb2 served each other under versions 3 and 4, also after their outboxes were deleted. No funding settled twice, but [repeated rejections were listed as events](w42-repeated-rejection-in-streams.md). The checker keeps its first 200 seeds, and is as strict.

**Independent check.** After a rolling upgrade from 7ebecb2 and a lost disk, an agent that was already in office got first outcomes for settled IDs, `expired_date` for a rejected one, and settled dated ones. Its new undated funding was [refused without a remedy](m301-funding-refused-without-a-remedy.md). Exempting such an agent was rejected, since it would settle what its predecessor was refused.

**Independent check.** On real processes, an agent's undated fundings with UETRs got `expired_date` after about 516,000. Dated ones settled, its first repeated, and a successor settled 494 of 500 dated ones. A replica with an empty disk reached the same results. 7ebecb2 had no such limit, but a saturated filter would refuse every transfer of a successor, with no remedy.
