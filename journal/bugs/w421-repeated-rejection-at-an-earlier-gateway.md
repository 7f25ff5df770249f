# W421: an earlier gateway misreports the resend of a rejected funding

- **Found by** an independent check of clients' records during an upgrade.
- **Symptom.** Under protocol version 4, a member resends a funding or defunding that was rejected for another agent. A gateway of 7ebecb2 answers `duplicate_id` in place of the first reason,
  and its stream lists the resend as a rejected payment, which upgraded gateways and exports omit. No money moves.
- **Cause.** Only version 4 [holds rejections](w4-liquidity-across-agents.md), so that release has no result for a repeated one.

## Why no result can fix it

The released `DecodeTransfer` omits exactly two kinds of result from a stream. Its `getOutcome` and dispatcher decide what they mean to the sender:

| Result | The released gateway |
|---|---|
| With `Repeated.Sequence` | Reports the transfer as settled |
| `not_paying_session` | Ends its term, claims again and resends, which interrupts the member's other payments |
| Any other | Lists an event |

The first reason could be returned in place of `duplicate_id`, but the released gateway would then report it at a new position. [Refusing earlier gateways](w420-late-copy-at-an-earlier-standby.md#what-remains-open) would end the rolling upgrade,
and would not keep them from reading history. Upgrading the gateway ends the bug.

`TestReleasedGatewayReadsTheResultsOfTheHighestVersion` has an expected failure.

**Closed** by [refusing the older programs](../older-programs.md).
