# X320: a leftover `gateway.trust_format_1_outbox` disabled the fix of X102

**Found by** an independent test of [that fix](x102-forged-payments-of-version-1.md). A payment that a forged checkpoint hid settled again after the rotation, with all history online.

**Cause.** The setting, which an upgrade may have left behind, skipped the whole comparison.

**Fix.** It now only ends the comparison at the first block that no replica supplies in 20 s. The remaining payments are still trusted.

**Test.** The case "one hidden, trusted" of `TestRotationEndsTheTrustInRestoredPaymentsOfVersion1`.
