# R3802: a backfill makes a rejoined replica lag again

Fixed. It was a regression of the fix of [R90](r90-backfill-probes.md), and in no release. **Found by** an independent check, on real processes, in the setup of [R3801](r3801-copies-fill-a-capped-link.md) with a queue of 70 ms.

**How it showed.** Without the copies and the restart of BBR, the replica lagged by up to 1.3, 1.5 and 3 s after its rejoin, and was `syncing` again in one of three runs. With R90's fix reverted it lagged by at most 0.9 s in six.

**Cause.** A response was sized to take the whole link for four round trips, and the live batches waited behind it.

**Fix.** A response exceeds the scheduler's window only if the previous one arrived faster than `backfill_bytes_per_second`. A slower link keeps the small responses that it had before R90's fix.

**Test.** `TestBackfillOnACappedDistantLinkLeavesRoomForLiveBatches`, in which 8 MiB take 25 responses, and took 10.
