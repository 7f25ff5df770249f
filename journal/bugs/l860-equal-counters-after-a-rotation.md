# L860: an earlier release could hide a rollback across a key rotation

**Found by** a review of the limits of [L482](l482-counter-of-an-earlier-release.md).

**How it showed.** In a simulation only. A member rotates its keys while its replica is stopped, votes from an old backup with the counters of 7ebecb2, and returns to the original disk.
If the peers hold exactly that disk's counter under the new key, it counts as current. It then is one of the f faults. No fork was shown.

**Cause.** Earlier releases do not raise the counter in a new epoch. The backup can stop at the original disk's counter by chance. An earlier release that starts the original
disk signs that counter with the new key, which replaces the backup's lower one at the peers.

**Fix.** Those releases are refused, so no new case arises. Their stored data could still hold the case of chance: the peers have the backup's counter, and the original
disk first starts with this build. A disk now signs with a new key only counters above the one at which it learned of the key, so an equal counter at a peer proves another disk.
This needs no further register: the existing one holds the next counter. A value that v0.4.0 stored is kept, since that release signed the equal counter.

**The other case** is a rollback that the earlier release has already missed. Its disks equal those of a run without the backup, so nothing can detect it. The forgotten
votes belong to an epoch of protocol version 3 or lower. Votes never count in a later epoch, and the upgrade ends that epoch, so it also ends the fault.

**Cost.** An intact disk of v0.3.0 recovers once if it signed its counter with a new key, wrote no vote in that epoch, and is upgraded without v0.4.0.

**Test.** `TestDiskWhoseCounterAnEarlierReleaseSignedAfterARotationIsDetectedAsOld` covers the equal, next lower and next higher counter.
`TestCurrentDiskKeepsItsVotesAcrossARotationWhileStopped` is the valid case.
