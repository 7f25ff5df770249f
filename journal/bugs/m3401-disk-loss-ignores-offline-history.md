# M3401: the status promised a recovery in 1 s that needed offline history

- **Found by** an independent test of durability.
- **Symptom.** A member had one refused undated return, in files that every member had moved offline. `disk_loss` estimated 1 s, and `status --can-replace-disk` succeeded. With the new disk, the member could not pay.
- **Cause.** The estimate used only counts. Without a checkpoint, a rebuild needs the block of each record that never expires. From protocol version 6 on, those include dated cancellations.
- **Fix.** While no checkpoint would survive the disk, the gateway asks the replicas for the block of its oldest such record, once in each checkpoint interval.
  If none serves it, the status has `offline_sequence`. Without a standby the gateway also reports `gateway_recovery_history_offline`, which fails `--can-replace-disk`.
- **Rejected.** The own replica's `offline_through` says nothing of the other replicas, of which one suffices, and a participant has no such setting.
- **Cost.** One read of a block in each interval, and one at each replica while it is offline. A gateway that reaches no replica reports the problem too.
- **Limits.** The probe trusts the replica that serves the block, which may be the member's own. It misses a gap after that block, and a checkpoint that is older than the offline history,
  which `gateway_checkpoint_failing` has long reported. `--can-replace-disk` sees only a gateway that runs in the replica.
- **After a restart.** The check took the absence of the problem for a yes, so it succeeded for the 1 to 2 s before the first probe, and for a whole interval if that probe preceded the discovery of a predecessor.
  `can_replace_disk` of the replica's status ignored the problem altogether. The status now has `gateway_recovery_risk`, which is set until a complete probe has cleared it, and both use that.
  A problem for the unchecked state was rejected, since every start would log a warning. A gateway that cannot open its outbox now fails the check, because nothing is known.
  `TestRestartedGatewayVouchesForItsRecoveryOnlyAfterAProbe` and `TestRestartedSuccessorVouchesForItsRecoveryOnlyOnceItKnowsItsPredecessor` show it.
- **Test.** `TestStatusNamesAnOfflineBlockThatARebuildNeeds` and `TestOfflineHistoryOfAGatewayForbidsOnlyADiskReplacement`.
- **Independent check.** Each of the four tests fails with its part of the fix undone. None covered the way from the gateway to the replica's status, which
  `TestRestartedReplicaReportsARecoveryRiskUntilItsGatewayHasProbedItsHistory` now does on real processes. It fails without that.
