# L855: a cluster can still replace another's signed catalog (open)

**Found by** a review of the limits of the fix of [L660](l660-archive-of-another-cluster.md).

**How it shows.** Against the manual, a cluster is given another's archive location. If that has only a catalog, or its first and last file are offline or damaged, or it already has files
of both clusters, the replica writes there and replaces `catalog/MEMBER/`. No archive file is replaced. A replica of the other cluster that then loses its disk must verify its files
again, and needs every later file online for that.

**Cause.** Only file headers name the cluster. A catalog object has just a signature, so another cluster's looks like a damaged one or one of a retired key.

**Why it is open.** Two designs were considered, and neither was built. Refusing an unauthentic catalog when no file shows the owner would stop the rightful cluster's archiving after a key rotation
with all files offline, and its log would fill the disk. A cluster ID in the catalog's path is a change of format that needs a fallback for existing archives, and changes which replica claims a shared
archive during an upgrade.

**Test.** `TestCatalogOfAnotherClusterSurvivesIfNoFileShowsTheOwner`, expected to fail in all three cases.
