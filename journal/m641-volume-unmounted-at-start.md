# M641: a start without the checkpoint volume was no problem

**Found by** an independent test of the operator's tools.

**How it showed.** A replica restarted on the bare mount point of its archive. It published no checkpoint and reported nothing for 100 intervals.

**Cause.** The fix of [M4](m4-unmounted-checkpoint-volume.md) remembered the volume only in memory.

**Fix.** The gateway also creates the empty file `data/checkpoint-volume`. While that exists, a missing volume is `gateway_checkpoint_failing`.

**Rejected.** The ledger's checkpoint hash may be another gateway's, and an operator could never clear it.

**Cost.** An operator who gives up the volume deletes the file, as the problem says. A volume that this build has never seen mounted is not missed.

**Test.** `TestUnmountedVolumeIsAFailureAfterARestart`.

**Independent check.** The test fails without the fix, and the original case now reports `gateway_checkpoint_failing`.
