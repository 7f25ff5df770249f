# X102: a forged checkpoint could hide payments of version 1

**Found by** an independent test of the fix of [X3](x3-checkpoint-of-leaked-key.md), in a unit test only.

**Cause.** The proof after a rotation accepted the rotated key's signature for payments of protocol version 1, wherever the records came from.
An unsigned checkpoint that this signature had proved even counted as the gateway's own content, so a rotation required no proof at all.

**Fix.** A restore first writes the file `restored`. While it exists, only the current key's signature proves those payments, and only until that key is rotated.
Then the gateway compares them with history. It keeps the outbox while it waits, and discards it only if it differs.

**Rejected.** Refusing the rotated key's signature for every outbox would discard genuine ones. The manifest's signature cannot replace the file, because a proof removes it.

**Cost.** The first rotation after a restore needs the member's history of version 1 online, or a checkpoint of another gateway under the new key.
If the key did not leak, `gateway.trust_format_1_outbox` ends the comparison at the first offline block.

**Limit.** A restore by 7ebecb2 left no trace, so such an outbox counts as the gateway's own files. This stays open, with the expected failure `TestRotationEndsTheTrustInAnOutboxThatRelease7ebecb2Restored`.
Treating every outbox of 7ebecb2 as restored was not tried: it would stop a genuine member whose oldest history is offline.

**Test.** `TestRotationEndsTheTrustInRestoredPaymentsOfVersion1`.

**Independent check.** On real processes a hidden payment settled twice before the fix, and is repeated after it, also if the gateway was stopped for the rotation. It still settled twice after a restore by 7ebecb2, and in [X320](x320-trust-setting-skips-comparison.md).
