# M3921: directly after the motion, a successor's own payment hid its predecessor's (fixed)

- **Found by** an independent test of the operator's tools, on real processes.
- **Symptom.** A successor and its predecessor had each used one undated ID. For up to 10 s after `reassign-accounts`, the resend of the predecessor's payment got `duplicate_id`, and the lookup showed the successor's own payment.
- **Cause.** The motion ends the paying session, but a gateway learns that only when it signs. It refused a duplicate of an undated payment from its outbox alone.
- **Fix.** It first confirms its session if the duplicate has another debtor than the holder of the ID. The next session knows the predecessor.
- **Failed attempt.** Confirming every duplicate makes each wait for the cluster, which `TestKnownOutcomeDoesNotWaitForTheBacklog` forbids.
- **Cost.** Such a duplicate takes one ordered read, as that of a dated payment does. Protocol version 5 still depends on the poll of each second.
- **Test.** `TestSuccessorWithTheSameIDRepeatsAPaymentDirectlyAfterTheMotion`.

**Independent check.** A second check only read the change, with no find.
