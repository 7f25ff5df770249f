# L51: a snapshot was written to a deleted file

**Found by** an independent check of the fix of [L2](l2-unreadable-snapshots.md). Release 7ebecb2 has it too.

**How it showed.** `snapshots/chunks` was deleted at a running replica. Its next snapshot was unreadable at a restart.

**Cause.** Saving a manifest closed the chunk and table files, but dropping an old snapshot opened them again until the next one was
saved. The tests of L2 dropped none before the damage.

**Fix.** `Retain` closes them too.

**Elsewhere.** A file that is deleted during a checkpoint still costs that snapshot. The check before a prune and the scrubber find that.

**Cost.** Two more opens for each checkpoint.

**Test.** `TestSnapshotAfterRetainGoesToNoDeletedFile`.

**Independent check.** The first case holds, and reading the change found nothing. No existing test changed.
