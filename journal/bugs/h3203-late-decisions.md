# H3203: late and forwarded decisions each read history

An independent test of the limits found it. After a payee's outage of 12 s at 200 payments a second, every later instant payment to it expired. With pacs.002 through a standby, all expired above 135 a second without a fault.

**Cause.** A decision repeats its transfer, and a late one reports the outcome that history holds. Only the gateway that had streamed a payment knew its transfer, and none knew an outcome.
Each other decision read history by itself, for several round trips in one of four slots. That rate was below the arrival rate, so each late decision made the next one late.

**Fix.** History is paid for by the page.

- Every page that a reserved stream, a decision or a release reads goes into one cache, with its reservations, its outcomes and its range of blocks. A call reads only blocks that the cache lacks, reads ahead to the latest known block, and looks again once it has a slot.
- A decision whose outcome is in the cache orders nothing.
- A read of the head precedes a miss only if the block is later than the gateway's latest own instruction.
- A standby orders a pacs.002 itself, as it does decisions in JSON.
- A followed stream that lags by 2 s orders a read of the oldest waiting payment, jumps there, and skips what its page shows to have ended. A payee's backlog after an outage is therefore at most one deadline long.

A task that follows history at every gateway was rejected: it would make each standby download every block, for decisions that it may never get.

**Tests.** `TestDecisionsAtAnotherGatewayReadEachBlockOnce`, `TestStandbyOrdersADecisionMessageItself`, `TestLaggingReservedStreamSkipsPaymentsThatHaveEnded` and `TestCacheLacksExactlyTheBlocksThatWereNotAdded`.

**Cost.** The cache keeps its 64 MiB, but holds about a third as many seconds. The audit line of a pacs.002 is at the gateway that received it.
