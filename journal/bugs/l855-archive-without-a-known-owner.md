# L855: a cluster can still replace another's signed catalog (open)

**Found by** a review of the limits of the fix of [L660](l660-archive-of-another-cluster.md).

**How it shows.** Against the manual, a cluster is given another's archive location. If that has only a catalog, or its first and last file are offline or damaged, or it already has files
of both clusters, the replica writes there and replaces `catalog/MEMBER/`. No archive file is replaced. A replica of the other cluster that then loses its disk must verify its files
again, and needs every later file online for that.

**Cause.** Only file headers name the cluster. A catalog object has just a signature, so another cluster's looks like a damaged one or one of a retired key.

**Why it is open.** Two fixes were built and dropped, because each harms a correctly configured cluster. Both were tried in package tests only.

| Attempt | Cases fixed | How it failed |
|---|---|---|
| Refuse an unauthentic catalog if no file shows the owner | 2 of 3 | The rightful cluster was refused too, with its files offline and a catalog that it could not authenticate, as after a key rotation. Its log would fill the disk |
| Keep an unauthentic object, and write beside it under a name with a hash of the cluster ID | 3 of 3 | Every key rotation moved the cluster's own catalog to names that earlier releases do not read, and `RepairCatalogs` no longer replaced an unreadable object. The repair could be extended; the change of format would remain |

A cluster ID in the path of every catalog was not built. It needs a fallback for existing archives, and changes which replica claims a shared archive during an upgrade.

**Test.** `TestCatalogOfAnotherClusterSurvivesIfNoFileShowsTheOwner`, expected to fail in all three cases.
