# L200: after a key rotation, a disk without the epoch's votes voted at once

**Found by** an independent test of the core.

**How it showed.** A member rotated its keys while its replica was stopped, voted from an old backup, and then went back to the original disk.
That start was not detected as a rollback. No fork was shown.

**Cause.** Peers forget the counter of a replaced key. The new key's counter continued from the backup's low value, so the original disk looked current.

**Fix.** The first vote in an epoch raises the counter's sequence to that of the last block before the epoch. Its counter thus exceeds
those of disks that voted only in earlier epochs. The encoding and the peers' comparison are the same.

**Rejected.** Any counter under the current key could count as proof against a record of an earlier epoch. But a replica signs its counter
with the new key before it writes a record of the new epoch, so a plain restart would then lose its votes.

**Cost.** None measured. Votes that an earlier release signed have the old counter: [L482](l482-counter-of-an-earlier-release.md).

**Test.** `TestDiskWithAHigherCounterOfAReplacedKeyIsDetectedAsOld`.

**Independent check.** Beside replicas of 7ebecb2, across key rotations, an upgrade and a downgrade, three old disks were detected, and no plain restart or kill of all replicas lost votes.
