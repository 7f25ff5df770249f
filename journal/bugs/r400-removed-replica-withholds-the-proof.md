# R400: a removed voter that restarted with the only proof of its removal halted the cluster

**Found by** an independent test of the core. The fix for [exit codes](m5-exit-codes-and-waiting-joiner.md) caused it.

**How it showed.** One of five replicas was down, and the members removed the leader. It was killed after it had stored the new epoch's proof, and before
any peer had it. At its next start it exited with 78. The other three stayed in the old epoch, one short of its quorum.

**Cause.** A replica stopped as soon as it knew of its removal, although the old epoch still needed it.

**Fix.** It stops only once a quorum of the remaining voters claims the new epoch, or a later epoch has begun. The empty file `data/removed`
records that, so a later start exits without reaching a peer.

**Rejected.** A bounded attempt to send the proof fails if the leaver is the first to start after a power loss. With f+1 claims, the one correct holder may be down.

**Cost.** A removed replica that has never seen such a quorum stays up, unready and signing nothing, until it reaches one.

**Tests.** `TestRemovedReplicaStopsOnlyOnceAQuorumHasTheProof`. It replaces `TestReplicaThatLearnsOfItsRemovalWhileStartingStops`, which required the early exit.
The removed replica of `TestFailuresThatARestartWouldRepeatStopTheSupervisor` now has `data/removed`.

**Independent check.** On real processes, with and without a separate gateway, a removed replica exited with 78 from a current, old or empty disk, up to two epochs later, and after a removal under 7ebecb2. Without its last key it [stayed up](m522-removed-replica-without-its-key.md). The deleted test required the faulty exit; the two that replace it are as strict.
