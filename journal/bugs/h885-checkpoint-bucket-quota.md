# A checkpoint store at a hard quota was not cleaned

Found by reading during the fix for a [full volume](h840-full-checkpoint-volume.md). After a failed upload a gateway deleted only if the error was `ENOSPC`. S3 has no standard error
for a quota, and deleting after any other failure [removed another gateway's upload](h931-quota-deletes-upload.md).

The cause, shared with [H886](h886-idle-publisher-deletes-upload.md), was that a gateway inferred from an object's age that its upload was abandoned. An uploader now states its progress
with a lease in the store. Deletion is then safe whatever has failed, so it precedes the upload and looks at no error.

| Option | Verdict |
|---|---|
| The ledger names one publisher | It needs protocol version 5, so both bugs would stay during an upgrade. Others would still have to guess when a named publisher has given up |
| A lease that a timer renews | Two gateways at one quota would block each other's deletion for good |
| A lease that also defers a takeover | A gateway that uploads but never commits would prevent every checkpoint |
| A lease that each stored extent renews, and that only suspends deletion | Chosen. The ledger's compare-and-swap still lets one of two uploads commit |

Thirty intervals admit three concurrent extents of 64 MiB at 0.9 Mbit/s, by calculation. A publication costs two more requests. A gateway of v0.4.0 neither writes nor honors a lease,
so beside one an upload of over ten intervals can still be deleted. The committed checkpoint is not affected.

Tests: `TestBucketAtItsQuotaAcceptsCheckpointsAgain` and `TestGatewayAtItsQuotaKeepsTheUploadsOfAnother`.
