# Duplicates kept full links full

**Found by** an independent test of progress. After a 2-3-2 split of 15 s on links with three times the load, under half of the load committed, in one run for 180 s.
A needed voter with 85% of the load gave under 7% of its link's rate. The schedule search had also found 31 replicas at 6 Mbit/s that commit nothing for 45 s.

## Causes and fixes

Each repair assumed that what is late is lost. The report named lane requests. Counting bytes by kind showed that they were one of five sources.

| Source | Fix |
|---|---|
| Fetches of batches that were only queued. Their timeouts came from statuses, which pass that queue | The queue allowance, measured on the batch connections. A lane request always gets an answer, which may be empty. Unanswered requests count as they age, so at most about f+1 peers are asked at once |
| Clients time out and repeat requests through other origins. Three times the saved payload was ordered | A congested origin holds or drops copies, and admits nothing while a batch is overdue |
| The leader proposed batches that a needed voter lacked. That voter alone could not make f+1 reports | Absent voters count as reports, and a congested leader awaits every lane |
| A replica whose pushes were queued paused them, and fetched them all again | The pause waits for the queue allowance |
| Acknowledgments grow with the backlog. In the schedule no batch arrived for 40 s beside them | They are spaced by their size while the link has a queue. The gap is 4.5 s |

Batches also grew with the network timeout, and so with the queue, because the weight committed within it was used as a rate.

## Attempts

Simulated KB/s saved, with requests of 78 KB, for a shallow and a deep buffer. After the split 755 is the most possible; the needed voter's link has 1,500.
The first row is one seed, and the others are means of three or six. Rows are cumulative, except where they say otherwise.

| Change | Split | Needed voter |
|---|---|---|
| None | 150, 282 | Falls to 0 with the deep buffer, partly through the simulator's fault below |
| The allowance, fading by 1 s in 4 s; copies held by digest; absent voters count | 600, 641 | 691, 718, with up to 19 view changes |
| A congested leader awaits all lanes | 545, 540 | 760, 843, with up to 5 |
| The allowance fades by 1 s in 16 s | 594, 620 | 989, 1,030 |
| Congested only at twice the target latency (removed) | 534, 586 | 741, 815 |
| The pause waits for the allowance | 647, 594, with up to 4 view changes in place of 20 | |
| A request waits if another origin has just delivered its predecessor | 750, 752 | 1,094, 1,082 |

The last row was not expected. A client leaves its backlog queued at each origin that it abandons. Those origins then sent each next request at the same moment, before
any could see the others' copies.

Two guesses were wrong. Letting a session drain an overloaded origin before it leaves changed nothing, since origins queue requests and rarely refuse them. Renewing credit
only for voters that really hold a batch gained little, and would have let a leader lower it.

**The simulator was wrong too.** A connection had two messages in flight, however small, so statuses queued for 10 s behind a buffer of 120 ms. Its window now counts bytes, as TCP's
does. That had also hidden the queue of the [pacer's](../uplink-pacing.md) first rounds: a replay then raised the p99 from 72 to 119 ms. The initial rate is now 8 MiB/s in place of 24, which gives 97 ms.

## Cost

- After a congestion, a batch that really is missing is fetched up to 4 s later, until timely batches have cleared the allowance.
- For 10 s a leader proposes only acknowledged batches, which adds about a round trip. With f voters absent, one late batch has that effect on its lane.
- A faulty origin that a client has used can delay that request by 5 s at congested origins.
- A peer on an older build sends no empty answer, so it is not asked again for a timeout.

**Tests.** `TestBacklogOfASplitDrainsOnLinksOfThreeTimesTheLoad`, `TestNeededSlowLinkLimitsTheClusterToAboutItsRate`, the schedule `commit_gap_thin_links.json`, and the tests in
`duplicates_test.go` and `payload_delay_test.go`.

**Independent check.** Both original cases pass with CUBIC and BBR, and so does the schedule. The handling of copies [dropped early requests](r170-early-request-dropped.md), and a faulty origin can [exceed the 5 s](r171-prolonged-hold.md).
The window in bytes is the better model, but it [emptied one check](r8-thin-link-rejoin.md). `TestWaitingBatchIsSentAgainOnlyToAVoterThatLacksIt` is as strict as before: empty responses did not exist, and it still requires exactly one copy.
