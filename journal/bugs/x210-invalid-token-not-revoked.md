# X210: the secret of an invalid token file stayed valid at the standby

**Found by** an independent test of the clients.

**How it showed.** `tokens revoke` or `rotate` of a `gateway.token` with mode 0644 exited with 0, and the old secret still paid at the standby.

**Cause.** [X4's fix](x4-revoked-tokens.md) took a file that grants nothing here for one without a secret, so it recorded no revocation.

**Fix.** The commands read the secret whatever the file's mode. If the content is damaged, they still end the token in this directory, and fail with the step for the other gateways.

**Cost.** Revoking or rotating a damaged token exits with 1.

**Test.** `TestEndOfAnInvalidTokenIsRecordedOrReported`.

**Independent check.** With a real standby, the revoked and the rotated secret get 401 at both gateways. Reading the change found nothing, and no existing test changed.
