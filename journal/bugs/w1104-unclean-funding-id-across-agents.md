# W1104: a funding with an unclean ID, resent by another agent

Under v0.4.0, the settlement agent funded an account with the ID `"F "`. After the upgrade and a change of the agent, the successor's resend got 400
"has leading or trailing spaces", where v0.4.0 gave the first outcome. The obvious reaction, sending `"F"`, created the money again. Four real replicas showed it.

The rule for new IDs exempted only IDs in the member's own outbox, but the IDs of fundings are unique across agents, and the ledger holds them.

| Case | Now |
|---|---|
| The saved spelling, under protocol version 5 | The gateway asks the ledger before it applies the rule, and gives the first outcome. The Go clients leave this decision to the gateway |
| The saved spelling, under version 4 or after the ledger has evicted it | 400, with a message that warns against another spelling. Version 4 has no such read |
| The clean spelling | **Open.** It executes again, as it does in v0.4.0 |

The ledger holds only a short hash of each exact ID, so neither it nor a gateway can derive the clean spelling of a record from version 4.
A cancellation cannot stand in for the missing read: for an ID that is not held, it would use up the clean spelling too.

A fix for the open case exists, and has not been built. Each held record names its position, so a new agent's gateway could read those at most 16,384 instructions from history once,
and keep the unclean IDs among them. That needs a read that lists the positions, and history that is online.

Test: `TestNewAgentRepeatsAFundingThatAReleaseSavedWithAPaddedID`.
