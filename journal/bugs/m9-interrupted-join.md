# A failed `setup join` could not be repeated

Found by an independent test of the operator's tools. After a full disk, the repeat said "already initialized", and the replica started as after a lost disk. Two such firms of four kept a new cluster from ordering.

The cluster file was written before the log, and its presence refused the repeat. All files are now written to `join.partial` and then renamed, the cluster file last. A repeat begins again
unless `data/` has been moved, in which case it finishes the renames. It never formats over, or deletes, a `data/` directory. Removing the files after an error was dropped before it was built, because it does not cover a kill.

`SaveEpochs` had a related fault: it left a temporary file after a failed rename or a kill. It now removes its own, and those that are an hour old.

Cost: a few more syncs at set-up.

Tests: `TestNoFailedCallOfAJoinBlocksItsRepeat` and `TestNoFailedCallOfAnEpochSaveLosesAnEpochOrLeavesAFileForEver` fail, and kill at, each system call.

**Independent check.** The order of the renames was read, and the reproduction passes again.
