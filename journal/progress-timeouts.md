# Fetching by progress instead of by guesses

**Problem.** The transport dropped frames silently, servers dropped requests silently, and a receiver saw only whole responses. So the fetcher guessed between lost and queued, and each
better guess caused the next bug: R20, R960, R961 and R976 for responses, and R7, R311, R512 and R680 for pushed batches.

**Decision.** Send queues never drop a request for data or its response, and servers refuse with an empty response. The receiver counts bytes below TLS, and notes when no frame is incomplete.
None of this changes a message, so peers of v0.4.0 need no code of their own. They still drop requests, which the timeout for silent peers covers.

## Rules and constants

| Deleted | Added |
|---|---|
| A loss timeout from a guessed lowest rate; probes spaced by the size of the last request; a cap on timeouts of a round trip per 4 KiB; ignoring a response after 10 s | Abandon after silence; probes at growing intervals, whose response disproves a queue |
| Delay samples from acknowledgments; samples from lane requests; fading by time; fading by bytes; a timeout of lane requests that late batches extend; the busy part at 1 Mbit/s; a separate allowance for the leader | A backlog of f+1 connections restarts a wait; its sum postpones the deadline; a follower waits for an origin's backlog; one lane request for each peer |
| Four rules for wire version 2 | A lag of four round trips is not "behind" |

That is 15 rules for 7, by this table's count. The files concerned (package `fetch`, the mempool's fetching, the measurement of payloads and `chain/lag.go`) had 40 named constants in 1,336 lines, and have 39 in about 1,460.
The code did not shrink: the window and its assumption of 4 KiB per round trip are unchanged.

Lanes are in the scheduler, but are not jobs. As jobs, false acknowledgments would have filled the window, and raised a job's parallelism until f+1 correct peers each sent a copy. A slow earlier response would also have delayed the leader's fetch again.
The mempool still serves lanes itself, from memory and with no queue.

## Full links, in simulation

A needed voter's link carries 1,460 KB/s (four runs). The split lasts 40 s on links of three times the load (six runs). Rows are cumulative.

| Variant | KB/s saved beside the needed voter | Seconds to drain the split |
|---|---|---|
| Before | 1,254 to 1,326 | 23.7 to 27.4 |
| A backlog of over a tick at f+1 voters restarts every wait, and the deadline | 1,085 to 1,196 | 22.9 to 25.2 |
| A follower also waits for the origin's backlog | 1,150 to 1,209 | 21.3 to 26.1 |
| Waits pause in place of restarting, from a backlog of a tick and two round trips | 812 to 1,046 | 23.8 to 29.8 |
| Waits restart at that higher threshold; only the deadline pauses | 799 to 1,131 | 21.5 to 24.8 |
| Waits restart at the lower threshold (chosen) | 1,150 to 1,209 | 21.0 to 26.1 |

**The cost is 8% beside a needed slow voter,** because up to f connections can hold queued batches that are then fetched too.

Restarting the deadline was wrong. A review showed that f peers with endless frames, and any retransmission of a correct one, then kept censors for 18.6 s in place of 4.3.
The plain sum of full ticks was too little: the split of two minutes had a mean of 7.7 view changes, against the test's limit of 6. The allowance is twice the whole backlog.

A replay behind 12 Mbit/s first fetched 1.43 times the missed bytes, since one busy origin's queue outlasts the full link. Waiting for that origin would let a faulty one keep a replica behind.
A replaying replica now pauses late pushes without any allowance: 1.15 times the bytes and 7.2 s, against 1.01 and 6.7 s before. The other four replays are within 6% of their times.

## Failed attempts in the scheduler

- A cap of three minutes on waiting behind earlier responses. 31 replicas behind 30 KB/s queue for longer, and the fetch collapsed. Any cap has such a link.
- No cap and no probe. One peer that trickled bytes then hid lost requests for ever.
- Not asking the leader again for a batch that only it holds. A dropped request then exceeded its test's 250 ms, so that rule stays.

## BBR, and what it left

Each socket selects BBR once it is established, because a route's algorithm replaces an earlier choice. In R1011 (seven real processes, 100 ms, 1% loss, CUBIC routes; one run each):

| Build | Samples with a vote | Largest lag |
|---|---|---|
| BBR alone, on a busy machine | 38 of 88 | 1.4 s |
| With the new fetcher, and a first form of the rule below | 82 of 95 | 0.2 s |

The guess that BBR alone would do was wrong. A lossy connection is always a round trip or two late, a near quorum commits over 64 blocks in that time, and the replica then counted as behind.
It now does so only after four round trips. In R601's simulation at 2% loss it votes in 77 of 100 samples with BBR. Timing the lag from the next block's proposal gave 12, since late proposals are discarded.

## Still open

| Bug | What remains |
|---|---|
| R601 | At 200 ms and 10% loss, the voter hardly votes, with or without BBR |
| R692 | Without BBR. Several connections to a peer would fix it |
| R8 | A flood that exceeds the link's spare capacity (`rejoin_lossy_31`). `rejoin_4_mbit` took 1.8 to 9.6 s under six seeds, and `rejoin_2_mbit` 8.2 to 9.98 s |
| R15 | The pacer is unchanged. One seed of six has a ratio of 2.05 at 2 Mbit/s, and none exceeds 1.5 at 3 Mbit/s |
| R90 | Unchanged |
| R961 | Only if servers of v0.4.0 drop requests while a faulty peer trickles bytes. The probes are then ever rarer: in a review, 120 s of such loss left a pause of 14 s. [Fixed since](bugs/r961-lost-probe.md#minutes-of-loss) |
