# W1104: a funding with an unclean ID, resent by another agent

Under v0.4.0, the settlement agent funded an account with the ID `"F "`. After the upgrade and a change of the agent, the successor's resend got 400
"has leading or trailing spaces", where v0.4.0 gave the first outcome. The obvious reaction, sending `"F"`, created the money again. Four real replicas showed it.

The rule for new IDs exempted only IDs in the member's own outbox, but the IDs of fundings are unique across agents, and the ledger holds them.

| Case | Now |
|---|---|
| The saved spelling, under protocol version 5 | The gateway asks the ledger before it applies the rule, and gives the first outcome. The Go clients leave this decision to the gateway |
| The saved spelling, under version 4 or after the ledger has evicted it | 400, with a message that warns against another spelling. Version 4 has no such read |
| The clean spelling, under version 5 | The first outcome, or `duplicate_id` for other content. After an eviction, the ledger refuses its date with `expired_date` |
| The clean spelling with another date, if the saved transfer is undated or evicted | **Open.** It can execute again |
| The clean spelling, before version 5 | **Open.** It executes again, as it does in v0.4.0 |

The ledger holds only a short hash of each exact ID, so neither it nor a gateway can derive the clean spelling of a record from version 4.
A cancellation cannot stand in for the missing read: for an ID that is not held, it would use up the clean spelling too.

Each held record names its position. The query `KindQueryLiquidity` lists those of other agents from before version 5, and `dispatch.UncleanLiquidityIndex` reads these
at most 16,384 instructions from history and keeps the unclean ones. No gateway saves a new unclean ID under version 5, so the set only shrinks, and one read for each process suffices.
For a match, the ordered read `KindFindLiquidity` with the saved instruction decides whether the ledger still holds it. No execution rule and no stored format changes.
A cluster that began with version 5 reads nothing. The time to read 16,384 blocks has not been measured; progress survives a request's timeout.

## Why two cases remain

- Before version 5, the agent's gateway may be v0.4.0, which signs the clean spelling, and the rules of version 4 execute it. Neither can change. A new gateway could
  only scan all history, because replicas of v0.4.0 lack the query.
- Undated records never expire, but their blocks may be offline. If every transfer waited for them, an agent in such a cluster could never fund again. So a dated
  transfer waits only for dated records. This is a trade-off, not an impossibility. An evicted record has no position at all. A resend has the date of its original, so neither affects it.

Rejected: trying likely spellings against the hashes. Invisible characters can be inserted at every offset, so the spellings cannot be enumerated.

Test: `TestNewAgentRepeatsAFundingThatAReleaseSavedWithAPaddedID`.
