# H3305: a third of the instant load expired

A benchmark on 31 machines found it, at 40,000 instant payments a second.

**Cause.** Payees and payers polled, and read whole blocks. Each payment then held its connection for so long that the busiest firm's callers used up their own descriptors and the gateway's connections.
That firm could no longer send decisions, so the payments of all others to it expired. Origins also admitted less whenever a voter lagged.

**Fix.** [The reservation feed](../reservation-feed.md) replaces the polls. Decisions pass a full listener, the generator bounds its pools, and a voter that merely lags no longer limits this load.

**Tests.** `TestFeedAloneTakesAPaymentToItsOutcomeInTwoCommits`, `TestHistoryAndPollsFillTheGapsOfAFeed`, `TestReturningPayeeReadsItsBacklogConcurrentlyAndOnce`, `TestOnlyABoundedNumberOfDecisionsPassesTheConnectionLimit` and `TestOnlyAReturningVoterLowersTheShareBelowTheProtectedOne`.

The first of them failed once on a loaded machine. The reply to a repeated decision had preceded the feed's page of the first one, and the gateway read history for it. That read now ends when the page arrives.

**Open.** The p99 is [427 to 531 ms](../time-table.md#after-the-speed-work), and up to 1,309 on busier hosts, against a target of 300. Payments to a restarted payee expire for up to 10 s more.
