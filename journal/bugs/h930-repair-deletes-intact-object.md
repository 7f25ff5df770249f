# A failed repair deleted intact checkpoint objects

Found by the independent check of the fix for an [unreadable object](h841-unreadable-checkpoint-object.md), which caused it. No release has it.
For 15 intervals an S3 mock answered 503 to uploads and to reads of extents. The gateway deleted 2 of the 10 published extents, in both runs.

An intact object counted as damaged after three failed reads, and the repair deleted it before the upload, which then failed. The repair now replaces
the object atomically. The same case then deleted nothing.

Cost: a repair holds the object in memory (about 64 MiB at most, three at a time), and needs free space for a second copy.

Test: `TestFailedRepairKeepsAnIntactObject`.

An independent check saw the test fail without the fix and the first case pass. Eight extents with a flipped byte in a directory were all repaired.
On a full volume they stayed damaged, with `gateway_checkpoint_failing`, until space was freed.
