# L50: entries that had been unreadable displaced those of a newer snapshot

**Found by** an independent check of the fix of [L8](l8-read-error-erases-chunks.md), which caused it.

**How it showed.** A replica started with `EIO` on `snapshots/table`, saved a snapshot, and was killed during its next checkpoint.
The next start called its only snapshot damaged.

**Cause.** Saving the snapshot freed the withheld pages, but left their entries in the table. The next checkpoint overwrote those
pages. Of two entries with one hash, loading keeps the lower slot, which was the stale one, and erases the other.

**Fix.** The table is written and synced again before the withheld pages are reused.

**Elsewhere.** Until that snapshot is saved, both entries of a hash keep their pages. A chunk that returned `EIO` keeps its slot, so it has one entry.

**Cost.** Two more syncs, once after such a start.

**Test.** `TestEntriesThatWereUnreadableDisplaceNoNewerSnapshot`.

**Independent check.** The first case holds, and reading the change found nothing. No existing test changed.
