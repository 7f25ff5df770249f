# X3108: a leaked gateway key blocked a participant's rotation

An independent test of participants submitted an unsigned rotation twice a second with only `gateway.key`. All 26 runs of `keys rotate` then failed, and the leaked key kept paying.

Each attempt took a token from the participant's budget of one a minute, before its signature was checked. Checking first would let a participant make every replica verify signatures without a limit.
The same held for a leaked `client.key`, and for either key of a member with a replica, at 50 actions a second.

**Fix.** In protocol version 6, a rotation with three new keys and four signatures may use a second burst of the member's tokens, and takes none unless the authority has signed it.
Every other action is charged first as before, and cannot reach that reserve. Forged rotations are then limited only by the member's quota, and their weight pays for the one signature check.

| Attempt | Result |
|---|---|
| Refuse a participant's gateway key before it takes a token | It was the first fix, and left the other three cases |
| Check the first signature of every action before the rate limit | A flood of authorized actions cost twice as much as before, up to 16 times as much as transfers |
| Charge no action that lacks the authority's signature | The shortest such action cost 14.5 times as much as transfers, against a bound of 10 |

**Cost.** `BenchmarkCostPerWeight` has the load `unauthorized rotation`, which takes 8.3 to 9.3 times as long as transfers of equal weight.

**Connections.** A leaked gateway key could also hold all of the member's connections to a replica. Each key now has a reserve of two, for which a connection of the other key is closed
(`TestLeakedGatewayKeyLeavesAConnectionToTheClientKey`).

**The other budgets.** A leaked key could also use up the member's queries, subscriptions and queue of submissions at the [client port](../../docs/internals/client.md#replica-limits). The other key now has a small reserve of each
(`TestLeakedKeyLeavesQueriesSubscriptionsAndAdmissionToTheOtherKey`). Separate budgets for each key were rejected: they double what a faulty member can hold, or halve what a gateway can use.

**A leaked `client.key`.** No replica can tell its two holders apart, so the attacker can take the command's connections and sessions. After a timeout, `keys rotate` therefore runs again over connections of the
gateway key (`TestRotationThatTimesOutCompletesWithTheGatewayKey`). Without a quorum, the command now fails after two timeouts.

**What remains.** If both keys have leaked, no fix exists (`TestLeakOfBothKeysLeavesAConnectionToTheirOwner` is expected to fail). The manual's remedy is a suspension by the other voters.

**Tests.** Those of `internal/core/governance/rotationbudget_test.go`, which were expected to fail.

## An independent review of the argument

It holds for the client port, which admits a member only by these two keys. The remedy does not need that port of the member: the others vote `keys MEMBER DESCRIPTOR`, which the attacker cannot obstruct.
