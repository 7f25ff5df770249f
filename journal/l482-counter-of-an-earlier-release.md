# L482 (open): votes of an earlier release after a key rotation can be rolled back unnoticed

**Found by** a review of the limits of [L200](l200-old-disk-after-key-rotation.md).

**How it showed.** In a simulation, a member rotated its keys while its replica was stopped, and voted from an old backup with the counters of 7ebecb2. It then went back to the
original disk, which this build took for current. No fork was shown. The replica counts as one of the f faults.

**Cause.** Earlier releases do not raise the counter in a new epoch, so the peers hold a lower counter than the original disk does.

**Not fixed.** The replica sees only a counter under its new key that is below its own. A current disk sees the same if it crashed after signing its durable counter with the new key,
and before reporting its last write. Any rule that refuses the first therefore makes that intact disk lose its votes, so none was built. The exposure ends with the member's first vote on this build.

**Test.** `TestDiskWithoutTheVotesOfAnEarlierReleaseAfterARotationIsDetectedAsOld`, expected to fail.
