# M641: a start without the checkpoint volume was no problem

**Found by** an independent test of the operator's tools.

**How it showed.** A replica restarted on the bare mount point of its archive. It published no checkpoint and reported nothing for 100 intervals.

**Cause.** The fix of [M4](m4-unmounted-checkpoint-volume.md) remembered the volume only in memory.

**Fix.** The gateway also creates the empty file `data/checkpoint-volume`. While that exists, a missing volume is `gateway_checkpoint_failing`.

**Rejected.** The ledger's checkpoint hash may be another gateway's, and an operator could never clear it.

**Cost.** An operator who gives up the volume deletes the file, as the problem says. A volume that this build has never seen mounted is not missed.

**Why that limit breaks no promise.** At a first start, after an upgrade or after the loss of `data/`, a bare mount point is an ordinary `DIR/archive` on the outbox's file system. That is a valid
configuration, for which the manual says that nothing is published. The promised recovery within two minutes stays monitored: `disk_loss.recovery_source` is `history`, and once a lost disk would stop payments
for longer, the gateway reports `gateway_recovery_slow` with the shared file system as its cause. `TestSharedFileSystemIsAFailureOnlyAfterAnUnmount` and
`TestSlowRecoveryIsAProblemUntilACheckpointIsOnAnotherVolume` cover both.
