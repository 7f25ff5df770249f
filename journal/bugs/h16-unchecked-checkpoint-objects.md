# A truncated or altered checkpoint object went unnoticed

Found during work on recovery times. The status kept promising a recovery from a checkpoint that no gateway could have restored, and later checkpoints reused the object.

A round only listed names. Each gateway now also compares the sizes of 128 objects and reads about 64 MiB back, in a cycle by hash, for at most 30 s. A damaged object counts as missing: the status
changes to `history`, and the publisher uploads it again. The other gateways read it once more and then accept it.

Reading everything in each round would be 1 TB a minute for the busiest member. Reading new objects first would never reach the old ones under that load.

Cost: each gateway reads up to 128 MiB a round from the store. An alteration that keeps the size is found only within one cycle, which is about 11 days for 1 TB (H2063).

Test: `TestTruncatedOrAlteredObjectIsReportedAndUploadedAgain`.

## Restarts (H2063)

Each process began the cycle at the lowest hash, so a gateway that restarted more often than once in a cycle never read the later objects. It now begins at a random object (`TestRestartsDoNotKeepTheReadBackFromAnyObject`).
An independent check saw that test fail without the fix: one of five objects was ever read first.
A saved cursor was rejected: it would be one more file, and lost with the disk.

The length of the cycle stays open, and `TestAlteredObjectOfALargeCheckpointIsFoundInOneRound` is expected to fail. A store's modification time or entity tag would show an overwrite, but no decay, so only more reading shortens it.

## Independent check

By review only: a closed connection does not count as a truncated object, and a round that times out marks nothing as damaged. The new paragraph had split a table in the docs.
