# X102: a forged checkpoint could hide payments of version 1

**Found by** an independent test of the fix of [X3](x3-checkpoint-of-leaked-key.md), in a unit test only.

**Cause.** The proof after a rotation accepted the rotated key's signature for payments of protocol version 1, wherever the records came from.
An unsigned checkpoint that this signature had proved even counted as the gateway's own content, so a rotation required no proof at all.

**Fix.** A restore first writes the file `restored`. While it exists, only the current key's signature proves those payments, and only until that key is rotated.
Then the gateway compares them with history. It keeps the outbox while it waits, and discards it only if it differs.

**Rejected.** Refusing the rotated key's signature for every outbox would discard genuine ones. The manifest's signature cannot replace the file, because a proof removes it.

**Cost.** The first rotation after a restore needs the member's history of version 1 online, or a checkpoint of another gateway under the new key.
If the key did not leak, `gateway.trust_format_1_outbox` ends the comparison at the first offline block.

**Outboxes of 7ebecb2.** A restore by that release left no trace, so its outbox counted as the gateway's own files. An outbox that it signed, with the current or a retired key, now gets the file `restored` at its first proof.
If the key was rotated before the upgrade, the comparison runs at once, but ends at an offline block, so that no upgrade stops a member. The next rotation then completes it.
The ledger's checkpoint hash cannot exempt members without a store, because a leaked key can reset it to zero.

**Its cost.** For a member with payments of version 1 that upgrades from 7ebecb2, the first rotation costs a full proof and needs that history, as after a restore. With an earlier rotation, the first start reads that history.

**The last case, closed after v0.4.0.** If the only rotation preceded the upgrade and history of version 1 was offline, v0.4.0 paid without the comparison.
A forged and a genuine outbox then differ only in payments that nothing online can check, so a gateway must treat both alike. The wait had been built once and
removed, because it stopped genuine members at their upgrade. That traded a double payment for time, which is the wrong way round, and only the operator
knows whether a key leaked. The gateway now waits, and its problem names the block and `gateway.trust_format_1_outbox`.

v0.4.0 may already have signed such an outbox, and published it as a checkpoint. So a restored outbox with that release's signature is compared once, before its
keys are completed, unless the current key has signed its payments of version 1. That also delays a genuine restore of a v0.4.0 checkpoint, which looks the same.

The first attempt made an ordinary gateway wait too, if it was restarted during the proof after a rotation: an interrupted proof leaves the outbox unsigned,
as one of 7ebecb2 does. The file `origin-known` now tells the two apart. `TestRotationEndsTheTrustInRestoredPaymentsOfVersion1` caught it.

**Unsigned outboxes.** 7ebecb2 leaves an outbox unsigned if it is stopped during a proof. An unsigned outbox without the file `restored` now gets one too.
The cost above therefore also follows an interrupted proof of this build, which leaves the same files. The "unsigned" cases of the second test below fail without this, except "genuine, rotated".
On real processes, with the signature zeroed in the file, the hidden payment settled twice before and is repeated now. A genuine outbox was kept.

**Tests.** `TestRotationEndsTheTrustInRestoredPaymentsOfVersion1`, `TestRotationEndsTheTrustInAnOutboxThatRelease7ebecb2Restored`.

**Independent check.** On real processes a hidden payment settled twice before the fix, and is repeated after it, also if the gateway was stopped for the rotation. It still settled twice after a restore by 7ebecb2, which was fixed later, and in [X320](x320-trust-setting-skips-comparison.md).

**Independent check.** After 446c0b1, 7ebecb2 and this build on real processes, a payment hidden by a restore of 7ebecb2 was repeated: after a rotation, and at the upgrade if the rotation came first, also at a standby. Genuine gateways kept every payment. With offline history, the first rotation stopped them until it was online, and an upgrade after a rotation for 24 s.

**Independent check.** Four "unsigned" cases fail without their fix. On real processes with offline history, outboxes that came directly from 446c0b1 or a4ee3aa paid after two rotations. One of 7ebecb2 waited at the first, as before. So does now one of a4ee3aa whose first start of this build was stopped before its proof. None was discarded, or stalled at the upgrade.
