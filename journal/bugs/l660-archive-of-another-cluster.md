# L660: a successor cluster overwrote the catalog in its predecessor's archive

**Found by** a review of the caveats in the manual, which described it.

**How it showed.** On real processes, a new cluster used the archive directory of a stopped one. It added a file, and replaced `catalog/0/ranges` and its page.
No block was lost, but the old cluster's signed catalog was.

**Cause.** Names in an archive hold no cluster ID, and a catalog object with another signature counts as missing.

**Fix** (`internal/storage/archive/owner.go`). A replica that has no verified file in the location lists it before it writes a file or the signed catalog, and reads the headers of the first and last file.
If one is of another cluster and neither of its own, it writes nothing: `archive` fails, and a running replica reports `archive_failing`. While listings fail, it writes only if its member has no catalog there.

**Rejected.** A cluster ID in the catalog's path needs a fallback for existing archives, changes which replica claims a shared archive during an upgrade, and leaves the mixed files that fail the audit.
Refusing every catalog with another signature would also refuse a damaged one, and one of a retired key.

**Limits.** A location in which both clusters already have files keeps working for both, as before. So does one whose first and last files are both unreadable, or that has only a catalog.
[L855](l855-archive-without-a-known-owner.md) later closed these cases.

**Cost.** One listing before a replica's first file. `TestReplicasShareOneArchiveWithinTheirLimit` now expects that listing instead of none.

**Tests.** `internal/retention/foreign_archive_test.go`. On real processes, an archive of 7ebecb2 stayed unchanged, and its own cluster continued it on this build.

**Independent check.** In a directory and in a mock of S3, four replicas that had archived elsewhere were refused in another cluster's shared location, and changed no file or catalog. Its own cluster
continued it after a key rotation and on an empty disk. The changed test still requires an exact number of listings.
