# Uploads that queued behind a slow one never finished

**Found by** a review of the directory store, and confirmed by a test.

**How it showed.** Of three concurrent uploads to a slow directory, the queued ones failed as stalled.

**Cause.** The wait for the single writer counted towards the stall timeout.

**Fix.** Progress of a running call is progress of the calls that wait for its worker. They still fail after 16 s if it makes none.

**Elsewhere.** Readers and listings use the same pool. The S3 store has no queue.

**Cost.** None.

**Tests.** `TestQueuedUploadStallsOnlyIfTheRunningOneDoes`.
