# The reservation feed

## The problem

At 40,000 instant payments a second on 31 machines, a third expired while the machines were 29% idle (H3305). At 10,000 a second the median payment took 350 to 470 ms, against a limit of 124.
Three quarters of that time were outside the first commit:

| Step | What it waited for |
|---|---|
| The payee sees the reservation | A pause of 5 ms, a retry every 25 ms until the block was in the log, the whole block, and then its hash from the slowest of f+1 replicas. Each of those read the whole block from its log |
| The decision commits | One of 8 request slots of the gateway's client, which a commit held for about six blocks |
| The payer learns of it | A poll every 5 ms, and then the outcomes from the slowest of f+1 replicas, asked again if one had not executed the block |

The outcome record, the third commit, was already after the response.

## Options

| Option | Verdict |
|---|---|
| Long polls | Rejected on paper. A request for each block and replica doubles the frames, and one poll at a time is limited by the round trip |
| Replicas push the result chain, and the gateway reads whole blocks from its own replica | Rejected on paper. Every gateway decrypts, hashes and decodes 22 MB/s, and one without a replica downloads it |
| **Replicas push the hash of the member's part, and one sends the part** | Built |
| A decision without the transfer, in protocol version 6 | Not built. It would halve the bytes, but six readers and the receipt need the transfer in that entry; see [acceptance.md](acceptance.md) |

The feed is a query whose response never ends, so it needs no new frame, and a replica of v0.5.0 refuses it like any unknown query. The router sends it in the write of the block's replies.
Correct replicas cut equal pages, so the gateway only counts equal hashes and has no cursor. A feed has no past: history and the polls, which had to stay for participants and older replicas, fill each gap.

The gateway subscribes at every voter. A narrow set, as for replies, would save an estimated 3% of a replica's time and need a second ranking.
The first version also sent the payee each decision's transfer, so that every replica hashed it twice. The payee's cache now joins the two.

## Measurements

Times are p50 / p99 in ms until the final outcome, with 20 ms round trips.

| Cluster | Load | Before | After |
|---|---|---|---|
| 4 replicas on 5 shared cores, the feed and 64 request slots alone, one run each | 2,000/s | 164 / 207 | 120 / 136 |
| | 10,000/s | 179 / 278 | 129 / 181 |
| 7 replicas on 32 cores, three alternating runs with their first second | 28,000/s, 11,600 of one firm | 279 / 1,042, 210 / 354, 206 / 327 | 151 / 361, 147 / 234, 148 / 229 |
| The same: CPU seconds of all replicas | | 288, 249, 242 | 196, 182, 178 |
| 31 machines, on the same hosts | 40,000/s | 955 / 3,228, and 8% refused | **401 / 1,309, 299 / 738, 317 / 607.** Only the unanswered 1% expire |
| The same: cores of the median replica | | 1.60 | 1.22 to 1.23 |
| 31 machines, on other hosts each | 10,000/s | 350 / 786, 472 / 969 | 189 / 313 |

The last two clusters also had other changes of this release, above all to the log's syncs and the gateway's send times. Both builds had the new generator there.
Two more runs at 10,000 a second gave 449 / 1,642 and 405 / 1,215 with the feed. Each was the first run of its cluster, whose network then delays packets, and had a busy firm with 27 to 51% steal time.
On 4 replicas of which 1, 2 and 3 ran v0.5.0, the p50 was 146, 175 and 195 ms, and every answer was right.

An instant payment takes 560 bytes of batches, including the 5% that are rejected at once. At 40,000 a second the median machine receives 185 Mbit/s, and the busiest origin sends 270.

## Wrong guesses

**The expiries were not only the product's.** With the feed, 34% still expired, also with flow control switched off. The busiest firm's generator opened a connection for each waiting payment, up to 20,000.
That was its own open-file limit and above the gateway's connection limit, so its payee sent 71 requests in 15 s in place of 690, and 29% of everybody's payments went to that payee.
With a pool of at most 8,192, the earlier build lets none expire either, but carries only 92% of the load. A firm can make the same mistake, so decisions now pass a full listener.

Opening that pool in advance then took 6 s, because each connection's first request was an ordered read. The busiest generator missed its start, which spoiled one set of runs.

## Flow control

The instant load is above the 12 MiB/s from which origins admit less for a lagging voter. Any share below 1 of an open-loop load builds a queue, and machines with a third of their time stolen do lag by 150 ms and more.

| Option | Verdict |
|---|---|
| A higher threshold for every load | A cluster whose real peak is below it would no longer wait for its slowest voter |
| Limiting only a saturated origin | The slow voter is not in the quorum, so no origin is saturated in the case that the limit is for |
| **While requests have deadlines, only a returning voter lowers admission below 34 MiB/s** | Built. The protected rate [now follows the number of deadlines](bugs/r2049-slow-voter.md) |

Its gain is not measured by itself: the only pair of runs with and without a limit had the generator's fault, with 44% and 34% expired. The cost is that a voter which cannot follow such a load falls behind.
Any member can make the ledger report deadlines for 10 minutes. Ten replicas that restarted under the instant load rejoined in 0.65 / 0.75 / 0.95 s (half / 90% / last), in one run.

## A payee that returns

A new stream read the blocks since the oldest waiting payment twice, one MiB for each round trip. That is no faster than this load makes blocks. It now scans them once and concurrently, while the feed collects later ones.
**No gain is shown on separate machines.** Payments to ten restarted firms still expired for 7 to 8 s after the restart, and a few for 10 s, in one run. Their machines received little for the first 3 s, and then up to twice the live traffic.
The run before the change gave about 8 s, but it lacked the busiest firm and so had half of the load. That scan has since been [replaced](bugs/h3305-instant-load-expires.md#payments-to-a-restarted-payee).

## What stands in the way of a p99 of 300 ms

- **Two commits take 240 ms at this load.** A decision's request takes 116 to 135 ms at a healthy firm, with blocks 28 ms apart. A shorter interval was not tried.
- **The busiest firm's commits take 210 ms,** and it is the payer or the payee of half of all payments. Its replica and gateway use 2.9 of 4 cores, beside the network's emulation.
  Its batches take 139 ms to commit against 80 for the others. The leader awaited some lane 5 to 10 times in each run, probably that one.
- **Every payee with over 1% of the load sets everybody's p99.** At a machine with 32 to 45% steal time, a decision took 180 to 240 ms.
