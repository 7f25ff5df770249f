# H7: `submit` and statements ignored their timeouts

**Found by** an independent test of the clients, and one of the outbox.

**How it showed.** Both waited 30 s with a timeout of 1 s.

**Cause.** The call for the business day, and the reads of a statement, had their own timeouts.

**Fix.** `--timeout` bounds that call. `timeout_ms` bounds a statement until its first part is ready.

**Rejected.** Applying `timeout_ms` to each later read would truncate long statements during a short outage.

**Tests.** `TestStatementBeginsOrFailsWithinItsTimeout`.

**Independent check.** The change was read and the original case passes. No further trigger was run.
