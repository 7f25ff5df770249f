# An idle publisher deletes a slow upload of the incoming index

Open. Found by reading during the fix for a [publisher with a full disk](h843-former-publisher-deletes-upload.md). A unit test shows the deletion; it was not run on real processes.

A publisher whose outbox is idle and that has no incoming index sees nothing to publish, while another gateway takes over to publish that index.
Its objects are unreferenced until it commits, and the publisher deletes them after ten intervals.

No fix was built. Deleting only with both snapshots would end all deletion under `gateway.defer_incoming_index`. A fix needs a way to tell
a running upload from an abandoned one, such as a lease in the store; there was no time for it.

Test, expected to fail: `TestIdlePublisherKeepsASlowUploadOfTheIncomingIndex`.
