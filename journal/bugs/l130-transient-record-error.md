# A transient read error of a record file discarded an intact outbox

Found by an independent check of [the same fix for the manifest](l101-transient-manifest-error.md); 7ebecb2 has it too. Reads of a record file gave `EIO` for 2 s during a lookup, with old history offline and
no checkpoint. The gateway discarded its outbox and could not pay.

Two reads without a delay between them confirmed damage. One function now repeats every read whose I/O error would count as damage, for 20 s: manifests, pages, their hashes, the opening of a file and the migration of format 2.
That covers runs and the incoming index too. It surrounds the download, so a page that a checkpoint has is still repaired at once. Missing, short and altered files do not wait.

Cost: a bad sector stalls its reader for 20 s before the repair, and can delay a stop by as much. An error that lasts longer, on a disk that accepts writes, still discards the outbox.

Test: `TestUnreadableRecordsAreDiscardedOnlyIfTheErrorLasts`. The sweep of the incoming index needs a clock that stands, so it sets the timeout to 0, like the other sweeps, and checks what it did before.

**Independent check.** Its script passes on real processes, and a reading of the change found no fault. The sweep of the incoming index keeps its faults and assertions, and a timeout of 0 keeps it on the path that discards damage, so it is as strict.
No sweep covers the retries themselves.
