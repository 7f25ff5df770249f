# L1007: pruning did not wait for an S3 service to sync

- **Found by** a review of the [assumptions about S3](l1007-assumptions-about-s3.md). No loss was shown on a real service.
- **Symptom.** A replica with an archiving backlog pruned blocks directly after their upload. A service that does not sync then held the only copy in memory.
- **Cause.** Reading an object back proves nothing about its durability, and S3 has no request to sync.
- **Fix.** With S3, automatic pruning waits a minute after a file was verified, and after a start. The existing check before pruning then reads the file again, and a lost one is uploaded again.
  With less than 4 GiB free, or if the free space is unknown, pruning does not wait, so that the delay does not fill the disk.
- **Rejected.** Ending the delay at `keep_gib` would end it in every backlog, which is when fresh files are pruned. Making the backfill wait for the delay would limit it to one step a minute.
- **A wrong guess.** Comparing the archive's ranges between rounds missed a file that was found lost and uploaded again within one round. An upload now always starts a new delay.
- **Cost.** The log holds up to a minute more of new or backfilled blocks, and may report `log_over_limit` during a long backfill.
- **Tests.** `TestPruningWaitsAMinuteAfterTheUpload`, `TestFileThatIsLostDuringThePruneDelayIsArchivedAgain`, `TestRestartRepeatsThePruneDelay` and `TestLowDiskSpaceEndsThePruneDelay` fail without the fix. They use a store in memory.
- **Still open:** a service that keeps an upload in memory for over a minute, a disk with less than 4 GiB free, and the `prune` command. The API cannot show durability, so the manual still requires it.
