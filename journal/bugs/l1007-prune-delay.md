# L1007: pruning did not wait for an S3 service to sync

- **Found by** a review of the [assumptions about S3](l1007-assumptions-about-s3.md). No loss was shown on a real service.
- **Symptom.** A replica with an archiving backlog pruned blocks directly after their upload. A service that does not sync then held the only copy in memory.
- **Cause.** Reading an object back proves nothing about its durability, and S3 has no request to sync.
- **Fix.** With S3, automatic pruning waits a minute after a file was verified, and after a start. The existing check before pruning then reads the file again, and a lost one is uploaded again.
  `viewsync prune` and the pruning of a full disk wait too. With less than 4 GiB free, or if the free space is unknown, the backfill pauses during the delay.
- **A mistake in the first fix.** It exempted `prune` and a nearly full disk, which are the cases that prune the freshest files. A full disk only stops the replica, whereas a lost file may be the only copy.
- **Rejected.** Ending the delay at `keep_gib` would end it in every backlog, which is when fresh files are pruned. Making the backfill wait for the delay would limit it to one step a minute.
- **A wrong guess.** Comparing the archive's ranges between rounds missed a file that was found lost and uploaded again within one round. An upload now always starts a new delay.
- **Cost.** The log holds up to a minute more of new or backfilled blocks, and may report `log_over_limit` during a long backfill. With S3, a `prune` that deletes anything takes a minute longer, and so does the exit after a full disk. A disk without room for that minute now fills and stops its replica.
- **Tests.** `TestPruningWaitsAMinuteAfterTheUpload`, `TestFileThatIsLostDuringThePruneDelayIsArchivedAgain`, `TestRestartRepeatsThePruneDelay`, `TestLowDiskSpacePausesTheBackfillAndKeepsThePruneDelay` and
  `TestPruneCommandWaitsAMinuteAndKeepsTheBlocksOfALostFile` fail without the fix. They use a store in memory.
- **No fix exists** for a service that keeps an acknowledged upload only in memory for longer. Up to its power cut, it answers every request of the S3 API exactly as one that has synced.
  A replica that ever prunes beside the second therefore prunes beside the first, whatever the delay. The manual requires a durable service, as it requires a disk that honors `fdatasync`.
  `TestFileThatIsLostAfterThePruneDelayLosesNoHistory` is expected to fail.

## An independent review of the argument

It holds. The S3 API shows nothing about durability, so only never pruning would close the case. History is lost only if no other replica's log or archive has those blocks.
