# X420: a gateway of an earlier release keeps a token that another has revoked

- **Found by** an independent check of clients' records during an upgrade.
- **Symptom.** A token was revoked at the upgraded payer. It still paid through a standby of 7ebecb2.
- **Cause.** That release reads only its own token files, as its docs say, and takes no part in [the exchange of revocations](x4-revoked-tokens.md).

## Why no new program can fix it

That standby checks the token itself and forwards nothing about it, so the payer receives the same bytes for a revoked and a valid one. It answers reads without the payer.
Refusing all of its calls after a revocation would stop the valid tokens too, and refusing its probes would make it take over. Replicas [cannot refuse it](w420-late-copy-at-an-earlier-standby.md#what-remains-open) in a rolling upgrade.

Revoking the token in that gateway's directory works as it always has, and upgrading the gateway ends the bug.

`TestReleasedGatewayRefusesATokenThatIsRevokedAtAnUpgradedOne` is expected to fail.

**Closed** by [refusing the older programs](../older-programs.md).
