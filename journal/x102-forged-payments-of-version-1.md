# X102: a forged checkpoint can hide payments of version 1 (open)

**Found by** an independent test of the fix of [X3](x3-checkpoint-of-leaked-key.md), in a unit test only.

**Cause.** The proof after a rotation accepts the rotated key's signature for payments of protocol version 1. A checkpoint that was forged with that key can
therefore still hide those payments, and they settle again.

**Rejected.** Refusing that signature would discard a genuine outbox at every such rotation, and stop a member whose oldest history is offline. A suspension avoids the bug.

**Test.** `TestRotationEndsTheTrustInRestoredPaymentsOfVersion1`, an expected failure.
