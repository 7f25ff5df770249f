# L860 (open): an earlier release can hide a rollback across a key rotation

**Found by** a review of the limits of [L482](l482-counter-of-an-earlier-release.md).

**How it showed.** In a simulation only. A member rotates its keys while its replica is stopped, votes from an old backup with the counters of 7ebecb2, and returns to the original disk.
If the peers hold exactly that disk's counter under the new key, it counts as current. It then is one of the f faults. No fork was shown.

**Cause.** Earlier releases do not raise the counter in a new epoch. The backup can stop at the original disk's counter by chance. An earlier release that starts the original
disk signs that counter with the new key, which replaces the backup's lower one at the peers.

**Why it is open.** Peers keep only a member's highest signed counter. Once an earlier release has started the original disk, that disk and the answers to its probes are the same
as if the backup had never run, so no fix is possible. Taking an equal counter as a rollback would cost intact disks their votes, and over f of them would halt the cluster.
The case of chance could be detected by a further register that is durable before the first signature with a new key. That was not attempted, since it adds a way for an intact disk to lose its votes.
Upgrade a replica before restoring it across a rotation.

**Test.** `TestDiskWhoseCounterAnEarlierReleaseSignedAfterARotationIsDetectedAsOld` is expected to fail for equal counters, and asserts the detection of the next lower and next higher one.
