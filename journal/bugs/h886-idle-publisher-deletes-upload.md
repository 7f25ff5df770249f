# An idle publisher deleted a slow upload of the incoming index

Found by reading during the fix for a [publisher with a full disk](h843-former-publisher-deletes-upload.md), and shown by a unit test.

A publisher whose outbox is idle and that has no incoming index sees nothing to publish, while another gateway takes over to publish that index.
Its objects are unreferenced until it commits, and the publisher deleted them after ten intervals.

Deleting only with both snapshots would have ended all deletion under `gateway.defer_incoming_index`. The [upload lease](h885-checkpoint-bucket-quota.md) fixes it.

Test: `TestIdlePublisherKeepsASlowUploadOfTheIncomingIndex`.
