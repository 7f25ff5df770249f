# H6: `paymentclient` stayed at a gateway with an expired certificate

**Found by** an independent test of the clients.

**How it showed.** After one failover to such a standby, every payment failed although the other gateway worked.

**Cause.** Only a retryable error selected the next gateway.

**Fix.** A failure of the certificate or the token concerns one gateway and has no effect, so the same attempt goes to the next. It is final once every gateway has failed that way.

**Elsewhere.** 401, 403 and statements had the same fault, and share the fix.

**Tests.** `TestClientLeavesAGatewayWithInvalidCredentials`.

**Independent check.** The change was read and its reproduction rerun, with no find. No existing test changed.
