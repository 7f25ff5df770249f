# One timeout left a rebuilding standby unready

Found by an independent check of the [takeover from a stalled payer](h2-stalled-payer.md), which had caused it. A standby without history forwarded a call that timed out.
It then reported `gateway_cannot_pay` beside a healthy payer until its next call, which a load balancer that follows the admin `/readyz` never sends.

The wait for a forwarded call ends only with an answer. A standby that was caught up sent a call of its own to end it; one that was behind did not. Now both do.

The cost is one ordered read after such a timeout. `TestStandbyWithoutHistoryRecoversFromATimeoutWithoutAnotherCall` fails without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
