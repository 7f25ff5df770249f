# H671: a lookup before each attempt starved a payment on pooled connections

[Ordered records](../refusal-records.md) have since replaced the mechanism and the tests that this note describes.

- **Found by** an independent check of [L531](l531-refusals-on-pooled-connections.md).
- **Symptom.** A client without a fencing token looked its ID up before each attempt, beside bursts of other calls. With a FIFO pool, or behind nginx with `keepalive` and two gateways, all 31 attempts got 503. 7ebecb2 refused none.
- **Cause.** Each 404 fences every idle connection. Closing a refused connection did not help, because the other calls replaced it.
- **Fix.** After three refusals of one call, each answer to its host closes the connection until the call passes on a new one. The fences are unchanged.
  On real processes those clients get 3 refusals, and six copies on connections that were idle during the 404 are all still refused.
- **Cost.** During a drain, that host needs a connection for each call, and a proxy there protects against late copies only as one without `keepalive` does. Each body without a token is hashed.
- **Rejected.** Counting refusals by host: a drain takes from a LIFO pool the connection on which its retry passes. Keeping the first fence: a late retry would pay after the second 404.
- **Not covered.** Attempts that differ in their bytes, or are over an hour apart.
- **Test.** `TestLookupBeforeEachAttemptDoesNotStarveAPaymentOnARefilledPool`.
- **Independent check.** Twenty threads that shared a FIFO or LIFO pool paid each ID once, after at most 13 refusals. A stream that was cut during a drain still showed its truncation.
