# H3305: a third of the instant load expired

A benchmark on 31 machines found it, at 40,000 instant payments a second.

**Cause.** Payees and payers polled, and read whole blocks. Each payment then held its connection for so long that the busiest firm's callers used up their own descriptors and the gateway's connections.
That firm could no longer send decisions, so the payments of all others to it expired. Origins also admitted less whenever a voter lagged.

**Fix.** [The reservation feed](../reservation-feed.md) replaces the polls. Decisions pass a full listener, the generator bounds its pools, and a voter that merely lags no longer limits this load.

**Tests.** `TestFeedAloneTakesAPaymentToItsOutcomeInTwoCommits`, `TestHistoryAndPollsFillTheGapsOfAFeed`, `TestReturningPayeeReadsItsBacklogConcurrentlyAndOnce`, `TestOnlyABoundedNumberOfDecisionsPassesTheConnectionLimit` and `TestOnlyAReturningVoterLowersTheShareBelowTheProtectedOne`.

The first of them failed once on a loaded machine. The reply to a repeated decision had preceded the feed's page of the first one, and the gateway read history for it. That read now ends when the page arrives.

**Open.** The p99 is [427 to 531 ms](../time-table.md#after-the-speed-work), and up to 1,309 on busier hosts, against a target of 300.

## Payments to a restarted payee

They expired for up to 10 s after the restart. Four replicas on three shared cores show it at 3,000 instant payments a second: one member is in a network namespace behind a token bucket, is down for 9 s, and retries on up to 6,000 connections.

| Cause | Fix |
|---|---|
| The stream's connection waited behind the member's retried payments, which [the start](../gateway-priority.md#the-start-after-an-outage) accepts slowly. It was served 1 to 4 s after the start | Once the replica has caught up, the backlog takes turns by address and first 11 bytes. The stream was then served after 0.6 to 1.2 s |
| The stream read all 7 s of blocks before it sent a payment, and a reconnection began again. The Go client reconnects after 8 s of silence | It takes the waiting positions from the replicas' lists, reads 64 of their blocks at a time through the cache, and sends each part at once |
| It sent payments that were overdue, and the feed dropped an ending whose transfer it lacked. Each late decision then searched history from its reservation on | It omits overdue payments, and the cache keeps every ending |
| A sweep read 1 MiB ahead for one release | It reads up to its last release |

The sweeper's merge of lists may lose a position between the ends of two correct pages, which its next sweep repairs. A stream has no next sweep, so it has a merge of its own, which ends the page at the first position that f+1 replicas neither list nor omit.

The table has the payments of one other member that expired, in alternating runs with a load average above 100 on the host. It pays the restarted one about 200 times a second, so about 400 expire during the outage itself. The live traffic is 20 Mbit/s.

| Link | Before | After |
|---|---|---|
| 200 Mbit/s | 1,315, 1,404, 1,083, 1,102, 1,061 | 1,103, 598, 525, 1,017, 564 |
| 40 Mbit/s | 3,186, 1,707 | 1,455, 1,613 |

Nine more runs at 200 Mbit/s, with logging, gave 530 to 929. In the two slowest, the member's own retried payments took the cores, and the stream read no faster than its payments expired. **This was not measured on separate machines.**

| Tried or considered | Result |
|---|---|
| Only the new reading, without the turns | 1,111 and 1,189, because the stream was served after 3 to 4 s |
| Parts of a quarter of the backlog, up to 256 blocks | 1,067, 657 and 1,290. The first part then arrives too late. Reverted |
| A query for the member's part of past blocks | Not built. It would save the payee most bytes, but f+1 needed voters would each decode every block for each returning firm |
| Replicas keep the feed of an absent member | Not built. It takes about 30 MB at each replica for ten firms, and a new request |

**Tests.** `TestReturningPayeeGetsItsOldestPaymentsBeforeTheNewestBlockIsRead`, `TestBacklogOmitsAPaymentThatHasBecomeOverdue`, `TestFaultyPagesNeitherHideNorInventAWaitingPayment` and `TestStreamAndDecisionsPassABacklogOfPayments`.
`TestReturningPayeeReadsItsBacklogConcurrentlyAndOnce` required every read to precede the first payment, which was the fault. It now requires concurrent reads, and that a second stream reads nothing.

An independent check saw `TestStreamAndDecisionsPassABacklogOfPayments` fail without the turns. But all tests of the package passed when a start never queued its backlog, which also undoes the fix.
`TestStreamPassesTheBacklogOfAStartOnceTheReplicaHasCaughtUp` now fails for that.

**Cost.** Each part asks f+1 replicas for a list, and 2f+1 while it changes.

**Still open.** The payee reads whole blocks, so with little spare bandwidth or CPU time, payments expire for up to about 5 s more. Over TLS, the connections of one program at one address look alike, so its stream still waits
behind its payments. `TestStreamPassesABacklogOfPaymentsOfTheSameProgramOverTLS` is expected to fail.
