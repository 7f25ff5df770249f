# Alternating retries grew the backlog past its limit

Found by an independent check of [the retry after a close](w161-current-date-refused-as-future.md). While replies were lost, two callers retried the same 5,000 dated payments, one of them with the previous day in `Viewsync-Business-Day`.
After 30 calls the backlog was 150,001, with a limit of 100,000. Without the header it stayed at 5,001. 7ebecb2 has no such header.

A row was compared only with the latest operation of its payment, so each alternation added one. The capacity check counted every row with a pending operation as joined, even if it could not join.

A row now also joins an unresolved predecessor, and the capacity check uses the same search. The cost is a 503 for a retry that needs its own entry in a full queue.

`TestRetriesWithAlternatingBusinessDaysAddBoundedBacklog` and `TestFullQueueRefusesOnlyARetryThatCannotJoin` fail without the fix.
