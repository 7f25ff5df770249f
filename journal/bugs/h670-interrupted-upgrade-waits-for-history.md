# H670: a restart during an upgrade made a gateway wait for offline history

- **Found by** an independent check of the fix for [X102](x102-forged-payments-of-version-1.md), which caused it.
- **Symptom.** A gateway of 7ebecb2 had been stopped for a rotation, and history of version 1 was offline. Killed during its first start after the upgrade, it answered every payment with 504 from then on. Without the kill it paid after 26 s.
- **Cause.** Only the old signature of the manifest showed that the proof belonged to an upgrade, and the proof replaces that signature. The next start took the outbox for a restored one.
- **Fix.** The file `restored` holds the key that was current at the upgrade. On real processes the gateway now pays after the kill, and the next rotation still waits for history.
- **Test.** The case "offline, interrupted" of `TestRotationEndsTheTrustInAnOutboxThatRelease7ebecb2Restored`.
- **Independent check.** A real gateway paid after three kills and a stop during that upgrade, and repeated its payment of version 1. In another run, the next rotation waited for history.
- **Later.** The exemption for upgrades was X102's last case, and has been removed. Such a gateway now waits with or without a restart, until history is online or its operator accepts the payments.
