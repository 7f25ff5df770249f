# L710 (open): a copy of a backup that stops between the index and `head` hides newer blocks

**Found by** an independent test of the fix of [L331](l331-interrupted-restore.md), which did not cause it.

**How it showed.** `cp -a` copies `log/`, `index/`, the snapshots, and only then `head`. On real processes, a replica started after the first two. It claimed blocks 1 to 2,014,
but `verify` found no index entry for block 491. Its votes were current.

**Cause.** Only an outdated `head` makes a start rebuild the index. Otherwise the backup's shorter index file is ordinary damage: its up to 65,536 missing blocks
become gaps when they are read or scrubbed, and are backfilled. Their records stay in the segments, and a repeated copy makes them readable, also after the replica has run.

**Failed attempt.** A start compared the size of each index file with the summary, and reindexed from the first short one. That repaired the plain case, but failed the I/O fault sweep:
a partial repair extends the file, which hides the damage from the next start. It would need a durable marker, and it opens every index file, so each start would grow with the history.
Setting `head` back as that marker was rejected, since a damaged index file could then cost a replica its votes.

**Test.** `TestCopyInterruptedBeforeTheHeadKeepsTheNewerLog` is expected to fail, and asserts the repeated copy.
