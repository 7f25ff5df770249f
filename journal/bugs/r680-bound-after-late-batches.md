# The queue allowance outlasts the queue, and faulty leaders gain it

**Found by** an independent check of [R311](r311-view-changes-under-a-backlog.md), whose cost had become a new exception to the [bounds](../../docs/internals/timing.md#bounds). It was shown in the simulator only.

**How it showed.** All batches among 31 replicas were held for 2.2 s. A second after their delivery, a payment waited 7.0 s behind ten censoring leaders, against a bound of 4.83 s.
In a variant it waited 9.3 s, still 5.3 s when submitted 16 s later, and 3.7 s without the delay.

**Cause.** The allowance fades over up to 32 s, and delays fetches and the deadline. A faulty origin makes all of it count as busy, by sending 1 Mbit/s of batches that cannot be ordered.

| Attempt, all removed | This test | That of [R512](r512-framed-leaders.md) | Why it was not kept |
|---|---|---|---|
| The busy part counts only peers that were late in the last 4 s | 5.9 s | Fails | Followers still wait the whole allowance for a proposed batch. After a delay of their links, one batch sent only to a correct leader had it replaced |
| The leader's allowance is at most T/4 | 7.0 s | Passes | Beside a needed slow link, the cluster saved 39 KB/s where 812 are required |
| Empty lane requests probe every peer, and each timely answer lowers its delay by a quarter | Passes | Passes | The backlog beside a needed slow link did not drain in time, and a split caused more view changes |

The last two bring back [R7](r7-duplicates-on-full-links.md), which needs no faulty replica.

**Test.** `TestPaymentBoundHoldsJustAfterBatchesWereDelayed`, an expected failure.

**Fixed since** by [measuring the progress of connections](../progress-timeouts.md). The test is now an ordinary one.
