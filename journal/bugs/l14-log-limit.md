# L14: `keep_gib` stopped working, mostly unreported

**Found by** independent tests of backup, of monitoring and of S3 failures.

**How it showed.** A restore during an S3 outage filled the disk. Beside a suspended command or a slow service, the log passed its limit
with no problem. `EIO` on one catalog file stopped all archiving.

**Cause.** The task that archives was the only one that measured the log, paused the backfill and reported. It ran only with the lock and a
loaded catalog.

**Fix.** A goroutine that needs neither measures the log four times a second. A wait of 45 s for the lock is a failure. A catalog object
that fails two reads with `EIO` is rebuilt, but only if the other copy is readable and authentic. Treating `EIO` as absence was rejected:
one transient error would overwrite the records.

**Elsewhere.** Pages of the catalog, and the signed copy, had the same fault. A failed prune could report an empty excess, which released
the backfill. If both copies of an object are unreadable, `archive_failing` names it and retention waits.

**Cost.** Four more listings of the log directory a second. A suspended command still stops pruning, now reported.

**Tests.** `TestFullLogIsReportedWhileArchivingIsBlocked`, `TestUnreadableCatalogObjectIsRebuilt`.

**Independent check.** The reproductions pass again. With 3.6 million payments, mixed builds and a shared SeaweedFS bucket, each log stayed below 256 MiB.
All problems cleared within a minute of an outage's end.
