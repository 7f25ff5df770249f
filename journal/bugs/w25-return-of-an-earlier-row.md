# A return did not see the earlier rows of its batch

Found by an independent test of the clients. A batch paid between two own accounts and then returned that payment by its ID. The return got `unknown_original`,
or paid back another member's payment with the same ID, where separate calls give `ambiguous_original`.

The gateway resolved every original from a view that preceded the batch. It now executes a batch with returns in segments. A segment ends before a return all of
whose identifiers occur in the segment's payments, and the next begins once it is saved. The comparison is deliberately coarse, since a needless split costs only time.
A failure after the first segment is 504, because 503 promises no effect. A return by position cannot name a row of its own batch, whose position is not yet known.

Matching against the unsigned rows was rejected: whether such a row is an original depends on whether it settles.

Each further segment costs up to three ordered reads and a round trip. `TestReturnSeesTheEarlierRowsOfItsBatch` fails without the fix.

**Independent check.** The change was read and the original case passes. No further trigger was run.
