# L482: votes of an earlier release after a key rotation could be rolled back unnoticed

**Found by** a review of the limits of [L200](l200-old-disk-after-key-rotation.md).

**How it showed.** In a simulation and on real processes, a member rotated its keys while its replica was stopped, and voted from an old backup with 7ebecb2. It then upgraded and went back to the
original disk, which counted as current. No fork was shown.

**Cause.** Earlier releases do not raise the counter in a new epoch, so the peers hold a lower counter than the original disk does. Only a higher one proved a rollback.

**Fix.** A disk records the counter at which it learned of its member's current key, and signs no lower one with that key. A lower counter under that key therefore comes from another disk,
and the replica has lost its votes. Until its first vote with the key, it signs its counter only after the probes, since that would replace the evidence at the peers.
A recovery clears the record, so a replay of the evidence has no effect.

**Failed attempts.** Taking every lower counter under the new key as proof would cost an intact disk its votes after a crash. Deriving the bound from the epoch of the stored votes
worked for one start only, because entering the epoch rewrites them before any probe is answered.

**Limits.** The two disks cannot be told apart if their counters are equal, or if an earlier release has already started the original disk with the new key.
That is [L860](l860-equal-counters-after-a-rotation.md).

**Cost.** One more register, which earlier releases ignore. An intact disk recovers once if a backup was started with the new key and never voted, or if an earlier release
crashed between signing with the new key and its first write of that epoch, and was then upgraded.

**Tests.** `TestDiskWithoutTheVotesOfAnEarlierReleaseAfterARotationIsDetectedAsOld`, and `TestCurrentDiskKeepsItsVotesAcrossARotationWhileStopped` for the valid case.
Beside real replicas of 7ebecb2, the old disk was detected once, and a current one kept its votes.

**Independent check.** On real processes, 126 rotations of running, stopped and killed replicas, during and after upgrades from 7ebecb2, cost no intact disk its votes.
The original case was detected once, also after a restart of every peer.
