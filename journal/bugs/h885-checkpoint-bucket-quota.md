# A checkpoint bucket at a hard quota is not cleaned

Open. Found by reading during the fix for a [full volume](h840-full-checkpoint-volume.md), and shown by a unit test only. No checkpoint follows until the
quota is raised. The committed one stays usable, and the gateway reports `gateway_checkpoint_failing`.

After a failed upload a gateway deletes only if the error says that the store is full, and S3 has no standard error for that. Two fixes were rejected without
being built. Deleting after every failure lets a gateway with a local fault delete its successor's uploads. A list of vendors' error codes was not
checked against any store with a quota. A fix is possible; there was no time for it.

A directory at a file system quota is not cleaned either: that attempt [deleted another gateway's upload](h931-quota-deletes-upload.md).

Tests, expected to fail: `TestBucketAtItsQuotaAcceptsCheckpointsAgain`, and the last check of `TestGatewayAtItsQuotaKeepsTheUploadsOfAnother`.
