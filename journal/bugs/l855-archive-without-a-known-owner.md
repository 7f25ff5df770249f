# L855: a cluster could replace another's signed catalog

**Found by** a review of the limits of the fix of [L660](l660-archive-of-another-cluster.md).

**How it showed.** Against the manual, a cluster was given another's archive location. If that had only a catalog, or its first and last file were offline or damaged, or it already had files
of both clusters, the replica replaced `catalog/MEMBER/`. No archive file was replaced.

**Cause.** Only file headers named the cluster. A catalog object has just a signature, so another cluster's looked like a damaged one or one of a retired key.

**Fix.** The first writer creates `catalog/cluster` exclusively. A location of an earlier release is claimed only if its catalog is signed by a current or retired key of this cluster,
or if its first and last file show this cluster and no other. A retired key only identifies the location; the catalog's content still needs the current one.

| Earlier attempt | Cases fixed | How it failed |
|---|---|---|
| Refuse an unauthentic catalog if no file shows the owner | 2 of 3 | It checked only the current key, so it refused the rightful cluster after a rotation |
| Keep an unauthentic object, and write beside it under a name with a hash of the cluster ID | 3 of 3 | Every key rotation moved the catalog to names that earlier releases do not read |

**Cost.** One small read before each write. A rightful cluster is refused if, before its first write with this release, its catalog is damaged and all files are offline; the error names the object to delete.
Of two clusters that already share a location, the second to write is refused. v0.4.0 ignores the new object.

**Tests.** `internal/storage/retention/foreign_archive_test.go`.
