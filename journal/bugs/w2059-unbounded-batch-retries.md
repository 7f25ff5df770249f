# W2059: the Go clients retried a batch without the bound that v0.4.0 needs

A review of the project's history found that the bound of 20 hours had been deleted with its test, although a batch keeps its order beside a gateway of v0.4.0 only within
[one duplicate window](w61-retry-after-an-expired-id.md). `paymentclient` and `submit` could therefore run into W61.

The bound is back, for every batch of more than one row: a client cannot tell which release got an attempt whose response was lost. Test: `TestRetriesOfABatchEndBeforeAnIDCanExpire`.
The cost is that such a call ends with an unknown outcome after 20 hours.

W61 remains for other HTTP clients that exceed the documented bound. One more change was considered and not made: refusing a row whose ID an earlier, expired row of its batch has.
It would pass the expected failure, but not the same run with the holder in a concurrent request, and it would give a first submission a false `duplicate_id`.
