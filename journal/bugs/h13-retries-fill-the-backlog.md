# Retries of a batch with repeated IDs filled the backlog

Found by an independent test of the clients. Without a quorum, ten retries of 10,000 rows in pairs with one ID made 100,000 unresolved instructions, and other callers got 503.

A row joined only the latest holder of its ID, and in such a batch that alternates. The queue now also indexes, by content, the unresolved holders that a later one
has displaced. A list in each reservation was rejected, because 10,000 rows with one ID would make a retry quadratic. Within one call a row still does not join across another use of its ID.

The cost is a copy of each displaced instruction. `TestRetryOfRowsThatShareAnIDAddsNoBacklog` fails without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
