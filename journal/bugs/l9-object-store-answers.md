# L9: an answer of the S3 service ended every replica, or exhausted its memory

**Found by** an independent test of failures that other S3 clients have reported.

**How it showed.** A `HEAD` response without `Content-Length` caused a panic at all replicas that shared the bucket, again at each start. A
listing that repeated its continuation token took up to 800 MiB in 100 s, with no problem reported.

**Cause.** The client library reports an unknown size as -1, which became an allocation. Every listed key counted as progress and was kept.

**Fix.** An unknown size is a failed request. A listing fails on a cycle, found with Brent's algorithm, and above 256 MiB of names.
Requiring ascending keys was rejected, because not every service sorts.

**Elsewhere.** A reported size below 8 bytes overflowed the limit on the table of a format 1 file. The library decodes an XML document of
any size, so the transport now limits one to 4 MiB. A service that ignored `Range` made an intact file look damaged, and now fails the
request. The union of the listed ranges took quadratic time.

**Cost.** Behind a proxy that drops `Content-Length`, the archive is failing. A bucket prefix holds at most 4 million files.

**Tests.** `TestSizeNeedsAContentLength`, `TestListingIsBounded`, `TestIgnoredRangeIsNeitherDataNorTruncation`,
`TestWrongObjectSizeCausesNoPanic`.

**Independent check.** Both reproductions pass again. Archiving, a restore and an audit worked on SeaweedFS with a listing of three pages.
