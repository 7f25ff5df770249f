# H3210: each poll for reserved payments left two files in the statement index

An independent test of the limits found 4,750 files after three minutes of polling, and a replica whose CPU use had more than doubled.

**Cause.** A poll skips to the newest block, and stored that block ahead of the indexer, which began a segment in both partitions. Decisions, releases and status requests that read one block did the same.

**Fix.** Readers that skip blocks store nothing. The indexer and the filler store those blocks in order, and the cache of H3203 serves repeated reads. Segments that exist already stay until the size limit or the duplicate window removes them. The index is a cache, so its directory may be deleted.

**Test.** `TestPollsForReservedPaymentsAddNoIndexSegments`.
