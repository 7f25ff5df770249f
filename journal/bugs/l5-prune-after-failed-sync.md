# L5: a repeated `prune` trusted a file whose sync had failed

**Found by** an independent test of suspected bugs.

**How it showed.** A file was copied to a thin-provisioned volume with a full pool. The first `prune` failed, the second succeeded, and
after a remount the replica had none of its payments.

**Cause.** Linux reports a failed write-back once, and keeps the pages as clean. The file was read from those pages, and then synced without
an error.

**Fix.** The order is now sync, evict from the page cache, read back. The eviction also follows a failed sync. Remembering the failure would
not do, because another process may have received the error.

**Elsewhere.** The first verification also read the page cache, after which `archive` skipped the blocks and the file counted as a copy. It
now syncs and evicts too. A read-only medium can still be verified, and still permits no prune if it refuses the sync.

**Cost.** Each file is read from the device twice, where it may have come from memory. This was not measured.

**Tests.** `TestFileThatIsOnlyInThePageCachePermitsNoPrune`, `TestFileThatIsOnlyInThePageCacheIsArchivedAgain`.

**Independent check.** The reproduction passes again. Files on a read-only mount are still verified and served.
