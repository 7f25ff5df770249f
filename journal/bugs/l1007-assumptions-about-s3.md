# L1007, and the S3 parts of W1003 and M1023: unchecked assumptions about S3

| Fault | Cause in minio-go 7.4.1 or the store | Fix |
|---|---|---|
| A proxy's 404 was a missing object, so a gateway discarded a restored outbox | The library derives `NoSuchKey`, `AccessDenied` and `PreconditionFailed` from the status if the body is no S3 error | An error needs the root element `Error`. A failed `HEAD` has no body, so a `GET` of one byte confirms it |
| A well-formed HTML page was an empty listing, and any 200 a stored object | The library checks no root element | A listing needs `ListBucketResult`. An object's response needs an `ETag`, and may not be HTML |
| rclone overwrote an object | It ignores `If-None-Match` | Each process tests that before its first file. This replaces a `HEAD` before every completion, which only narrowed the race |
| A completion failed after 16 s | It sends no data, so it counted as a stall | It may take ten minutes while the service answers other requests. A longer timeout alone would have broken the bound of 20 s for a stalled store |
| An AWS endpoint was replaced by that of `us-east-1` | The library derives the host from the region, also for a region that it does not know | The region defaults to the endpoint's, and no request goes to a host outside it |

`x-amz-request-id` was rejected as the mark of a real response, because compatible services need not send it.

**Durability cannot be tested** through the API, so the manual states it as a requirement. Waiting a minute between upload and pruning would cover Linux's write-back, but proves nothing,
and would stop `prune` directly after `archive`. [That delay was added later](l1007-prune-delay.md).

The tests use mocks and SeaweedFS on loopback. Nothing was run against AWS.
