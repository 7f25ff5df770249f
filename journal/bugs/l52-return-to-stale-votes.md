# L52: a restart forgot a detected rollback

**Found by** an independent check of the fix of [L1](l1-restore-leftovers.md), which caused it.

**How it showed.** A restored replica wrote segments 1 to 5. Another backup, with segments 5 and 6, was then copied over them. The
replica learned its counter (1671, 1782) from a peer and recorded the loss of its votes. A restart returned it to the votes of
segment 4, with counter (1671, 1556) and no loss. The same peer detected that again; had only peers without the later counter answered, it could have voted.

**Cause.** The last commit falls between segments 4 and 5, as after a rollback by 7ebecb2. Here, though, the copy had replaced the
segment with the latest votes.

**Fix.** A replica stores the highest own counter that a peer has reported, in a new register that older releases ignore. It never
returns to votes below that counter. A cluster that the real 7ebecb2 had halted still resumes.

**Rejected.** Requiring the record of a clean stop in that segment would exclude a replica that was killed, and does not prove that no segment followed.

**Not repaired.** If 7ebecb2 or damage recorded the loss and no peer has reported a counter since, only the probe at the start
checks the votes, as for any old disk. That breaks no promise: the probe follows every such return, and any answer with a later counter records the loss again.
Without such an answer the rollback is one that the [protocol](../../docs/internals/protocol.md#restarts-old-disks-and-empty-disks) names as undetectable.

**Cost.** One small record for each detected rollback.

**Tests.** `TestRollbackIsUndoneOnlyForLaterVotes`, `TestOldDiskStoresTheCounterThatAPeerReported`.

**Independent check.** Two restores in a row hold, and a cluster that 7ebecb2 had halted resumes. 7ebecb2 keeps its votes in a directory with the new register,
and its `verify`, `archive` and `prune` work on it. The changed test keeps its five cases.
