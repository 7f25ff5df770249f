# W420: a late copy passes a fence through a standby of an earlier release

- **Found by** an independent check of clients' records during an upgrade.
- **Symptom.** An upgraded payer answered 404. A late copy of the payment, with a fencing token, then reached a standby of 7ebecb2 and settled.
- **Cause.** That standby drops the token, so the payer counted the call from its arrival.
- **Fix.** A [fence](w1-payment-after-not-found.md) refuses the first call for its ID or account that such a standby forwards, whatever its age. Nobody resends a late copy.
- **Cost.** Through such a standby, a payment after its 404, [every return](l530-returns-through-an-earlier-standby.md) and a status change after another get one 503.

## What remains open

A second late copy has the bytes of a live caller's retry, and a gateway of an earlier release that pays has no fences. Upgrading all of the member's gateways ends both.

| Option | Why not |
|---|---|
| Refuse every such call with a fenced ID | A program that looks an ID up and then pays through that standby would never succeed |
| Replicas refuse earlier gateways under version 4 | That version activates once the voters are upgraded, and would stop every member whose separate gateways are not |
| Refuse a member's earlier gateways once an upgraded one has claimed | They could not take over while that one is down or proving its outbox, and their forwarded calls would be unchanged |

`TestFenceRefusesACallFromAStandbyOfAnEarlierRelease` fails without the fix, and has an expected failure for the second copy.

**Independent check.** On real processes the late copy through a standby of 7ebecb2 was refused. So was every attempt of a return, which is [fixed](l530-returns-through-an-earlier-standby.md).

**Closed** by [refusing the older programs](../older-programs.md).
