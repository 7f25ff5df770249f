# W1104: a funding with an unclean ID, resent by another agent

Under v0.4.0, the settlement agent funded an account with the ID `"F "`. After the upgrade and a change of the agent, the successor's resend got 400
"has leading or trailing spaces", where v0.4.0 gave the first outcome. The obvious reaction, sending `"F"`, created the money again. Four real replicas showed it.

The rule for new IDs exempted only IDs in the member's own outbox, but the IDs of fundings are unique across agents, and the ledger holds them.

| Case | Now |
|---|---|
| The saved spelling, under protocol version 5 | The gateway asks the ledger before it applies the rule, and gives the first outcome. The Go clients leave this decision to the gateway |
| The saved spelling, under version 4 or after the ledger has evicted it | 400, with a message that warns against another spelling. Version 4 has no such read |
| The clean spelling, under any version and with any date | The first outcome, or `duplicate_id` for other content |
| Any new ID, if an earlier transfer is offline or evicted | 503 with the cause, until the operator declares the unclean IDs |
| The clean spelling, signed by a gateway of v0.4.0 or before the original was saved | It executes again. No fix exists |

The ledger holds only a short hash of each exact ID, so neither it nor a gateway can derive the clean spelling of a record from version 4.
A cancellation cannot stand in for the missing read: for an ID that is not held, it would use up the clean spelling too.

Each held record names its position. The query `KindQueryLiquidity` lists those of other agents from before version 5, and says whether one may have been evicted.
`dispatch.UncleanLiquidityIndex` reads these at most 16,384 instructions from history and keeps the unclean ones, with their results. No execution rule and no stored format changes.
The time to read 16,384 blocks has not been measured; progress survives a request's timeout.

- **Under version 5** no gateway saves a new unclean ID, so the set only shrinks, and one read for each process suffices. A cluster that began with version 5 reads nothing.
- **Before version 5** each transfer repeats the query after an ordered read. A query is no execution rule, so an upgraded replica answers it under version 4. If f+1 replicas of v0.4.0
  respond first, the gateway asks its member's own replica. That trusts one replica, but only with the agent's own transfers, and a faulty agent can create any amount anyway.
  Requiring f+1 upgraded replicas would stop an agent that upgrades early for weeks, even if it never had a predecessor.
- **If a transfer is unreadable,** the gateway refuses. The first fix let a dated transfer skip undated records, because a block that is offline for ever would otherwise stop all fundings. That funded twice.
  The setting `gateway.unclean_liquidity_ids` now provides the exit. The eviction filter for undated IDs has no positions, so an eviction of a later transfer also refuses, in a cluster that began before version 5.

Rejected: trying likely spellings against the hashes. Invisible characters can be inserted at every offset, so the spellings cannot be enumerated.

## Why the rest has no fix

A transfer executes if the agent's paying gateway signs it and the ledger admits it. Only these two can refuse it.

1. **The ledger cannot.** The rules of version 4 admit `"F"` after `"F "`. A replica that decided otherwise would diverge from those of v0.4.0, and one that withheld its vote would be outvoted by them or halt the cluster.
   The first state of version 5 is a function of the last state of version 4, which has only hashes of the exact ID. The histories with `"F "` and with `"G "` differ only in those hashes, and `"F"` must settle after the second.
2. **A gateway of v0.4.0 does not,** and its code is released. Replicas refuse such a gateway once version 5 is active, which ends this case.
3. **A gateway that has already signed cannot.** If the original is ordered after the gateway's last read, the gateway has seen exactly what it sees in a run without any original, where it must sign.
   This needs a change of the agent while the request is in flight, and an old gateway at the other agent. It too ends with version 5.

## What an independent check found

| ID | Gap in the argument | State |
|---|---|---|
| W1750 | A standby of v0.4.0 forwards the clean spelling to an upgraded gateway, which signed it without the comparison | Fixed: remote calls use `SubmitLiquidity` too. Test: `TestReleasedStandbyDoesNotFundAgainUnderTheCleanID` |
| W1751 | The set can grow under version 5. A request belongs to no epoch, so one that a gateway of v0.4.0 signed before the activation can execute after it, where the listing ends. With 32 senders across an activation, 1, 3, 21 and 17 fundings executed twice in four runs | Fixed by a rule of version 5: a new funding or defunding in the layout of version 2 is malformed unless its ID is clean ASCII. An upgraded gateway sends any other valid ID in the compact layout. Applying the whole ID rule in the ledger was rejected, since replicas of different builds could disagree on NFC. Test: `TestFundingThatCrossesTheActivationDoesNotExecuteAgainUnderTheCleanID` |
| | The manual's rule for `gateway.unclean_liquidity_ids` omitted text formulas such as `="rtgs-17"`, whose clean spelling would then execute again | Fixed in the manual |

Tests: `TestNewAgentRepeatsAFundingThatAReleaseSavedWithAPaddedID`, `TestFundingIsRefusedIfEarlierIDsAreUnreadable`, and the expected failure `TestReleasedGatewayDoesNotFundAgainUnderTheCleanID`.

## An independent review of the argument

It holds. History has the exact ID, but a replica that began from a snapshot lacks that history, so no rule of the ledger can use it. The two remaining signers are released code and a gateway that has already signed.
