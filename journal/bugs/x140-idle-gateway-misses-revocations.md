# An idle gateway missed revocations after a partition

Found by an independent check of [the earlier fix](x60-revocation-misses-a-gateway.md). A partition between two gateways left one idle. After it had healed, a token was revoked at the paying one.
Six seconds later the idle one still gave that token lookups, receipts and statements.

After a failed probe, a gateway probed again only for a call that needed a payer, or after the member's next payment.

It now keeps probing that session, which exchanges revocations, and becomes a standby after the first success. The first version waited for the failure to expire before that,
so a revocation that it learned meanwhile made it claim the session.

The cost is up to two probes a second while the paying gateway is down and nobody has claimed. A gateway that could not read the claim has no address to probe; that case was not run.
`TestRevocationReachesAnIdleGatewayAfterAPartition` fails without the fix.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault.
