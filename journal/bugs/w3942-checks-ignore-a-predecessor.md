# W3942: three checks refused the resend of a predecessor's settled payment (fixed)

- **Found by** a search of the code for reads of the outbox that omit the indexes of predecessors.
- **Symptom.** After `reassign-accounts`, a resend got 400 if its ID was one that no new payment may have, or if its pacs.008 may only repeat a payment, such as an instant one without a deadline.
  It got 403 if it exceeded the limits of the successor's token. The former member's gateway had answered each with the first outcome.
- **Cause.** Each of these checks lets a saved payment pass, and asked only the member's own outbox.
- **Fix.** They also let a payment pass that a predecessor has saved with the same content, which never executes again. The ID alone would let another firm's new payment past the check.
- **Cost.** At a successor, those refusals wait for the indexes as a payment does.
- **What remains.** `submit` looks such a row of a file up by its ID before it sends anything. Unless no new payment may have that ID, the lookup does not report a predecessor's payment, so the command does not send the file. The gateway accepts it at `/v1/iso20022`.
- **Tests.** `internal/gateway/inherited_guards_test.go`.

**Independent check.** On real replicas that began with v0.2.0, v0.3.0 or v0.4.0 and had their old blocks offline, a successor's dated payments, returns, files and refusals were the same after the upgrade as under v0.5.0. The remainder is confirmed as [M3991](m3991-submit-of-an-inherited-repeat.md).
