# A publisher with a full disk deleted its successor's upload

Found by an independent test of the operator's tools. No checkpoint followed if the successor's first upload took more than ten intervals.

The gateway that had committed last kept deleting unreferenced objects, although it could no longer publish. A round without a snapshot of the
outbox now neither deletes nor counts towards the retention. Cost: replaced objects stay until that gateway recovers or another one commits.

By reading, one case remains: the publisher's outbox is usable and idle, only its successor has an incoming index, and that upload takes over ten intervals.
Requiring both snapshots would end all deletion under `gateway.defer_incoming_index`.

Test: `TestPublisherWithoutAnOutboxKeepsTheUploadsOfItsSuccessor`.

An independent check saw the test fail without the fix, and the first case pass in one run on real processes.
