# Stored history was judged by the wrong epoch

**Found by** an independent test, as two leads. Both were reproduced in Go tests.

| How it showed | Cause | Fix |
|---|---|---|
| After a vote lowered the checkpoint interval, a restart replayed only a part of the log | The limit of four replayed checkpoints applied the newest interval to older blocks | Each block counts by the interval of its own epoch |
| With a damaged `epochs/N.proof`, `archive` called valid history damaged | The commands knew only the epochs before that proof | They add the proofs beside the cluster file, as a start does. If those end before the log does, the error names the proof |

**Elsewhere.** The audit derives missing epochs from the headers.

**Cost.** `archive` and `prune` read one more header.

**Tests.** `TestRestartReplaysTheWholeLogAfterTheCheckpointIntervalIsLowered`, `TestDamagedEpochProofIsNoDefectOfAnArchiveFile`.
