# Lookups got 429 far below the rate limit

An independent test of the gateway saw three such answers in its load runs, and suspected that their calls had ended. The rate limiter does fail at once for a context that has ended, as in a
gateway that stops or resumes from a pause, and every failure was reported as `rate_limited`. Such a call now gets 503, at no cost. Balance reads and receipts use the same function.

`TestCallThatHasEndedIsNotReportedAsRateLimited` fails without the fix.

**H231.** A call with a very short `timeout_ms` could still get 429: the limiter compares the deadline with the clock, while the context ends only once its timer has run.
The gateway now compares the deadline too. `TestCallPastItsDeadlineIsNotReportedAsRateLimited` fails without that.
