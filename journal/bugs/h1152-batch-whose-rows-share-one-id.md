# H1152: a batch whose rows share one ID stalled the gateway

Fixed. Tests: `TestRetryOfALargeBatchWhoseRowsShareOneIDFinishes` and `TestPollingDoesNotLengthenALookup`.

If n rows have one ID and different content, as when a program sends the wrong field as the ID, the batch stores n - 1 refusal records under
that ID. Each row of a pinned retry then read all of them. On real processes, the retry of 500 rows took 24 s, beside another cluster on the same four cores.
A first attempt of 10,000 future-dated rows, which only loaded the index entries for each row, got 504 and ended the term.

`Outbox.Find` now probes once for equal subjects. Without the other cluster, the retry of 500 rows takes 0.02 s, and that of 10,000 rows 3.3 s. The rest is
one read of the records for each chunk of about 1,000 rows, in the check and again in the dispatcher.
