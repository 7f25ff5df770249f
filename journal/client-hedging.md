# Leaving a slow or silent origin before the timeout

## Problem

With the 250 ms timeout as the only signal, an origin that delayed each request by about 170 ms was never left:
`liars-half-sent-batches` had 6 to 10 times the fault-free p99. Ten followers that were cut off or paused cost 220
and 239 ms. The difficulty is that a slow cluster looks the same from one session, and there every copy adds load.

All figures are p99 in ms at the standard load on 31 replicas and 32 shared cores, one run each. The fault-free p99
varied from 27 to 37 between runs. A temporary trace of every confirmation gave the latency by origin.

## What the trace showed

| Observation | Consequence |
|---|---|
| The sockets of a killed replica closed about 140 ms after the signal. Failover after that was immediate | I had expected slow handling of closed connections. For those 140 ms a killed origin is a silent one |
| With ten down, the tail was stalls of 40 to 65 ms through all origins | Not the client's |
| While ten rejoin, every origin takes 130 to 300 ms for 0.6 to 1.2 s | Not the client's, and the worst moment for copies |
| Conflicting batches: p50 of 32 ms through correct origins and 33 through liars, then 52 and 54 | The liar delays the whole chain, so no client can locate it |
| Lane abuse: p50 of 200 to 270 ms through every origin | The same |
| Widening added nothing visible: 14 subscriptions were not the cause of any of these tails | Reply subscriptions are unchanged |

## Steps

| Step | Half-sent batches, lying | Ten cut off / paused, 5 s | Heal / resume | K=1 peak, 4 s: origin changes, resent |
|---|---|---|---|---|
| 0. Timeout only | 6 to 10 times | 220 / 239 | 208 / 170 | 36, 1,432 |
| 1. Copy a late request three times at most; leave at the second late request | 24.6 | | | |
| 2. A long penalty only if the new origin is faster; trials | | | | 107, 8,248 |
| 3. An origin that keeps up with the copy is cleared | | | | 77, 8,858 |
| 4. No copies above 128 KiB in flight; rarer trials with much in flight | | 70 / 84 | 274 / 214 | 51, 3,300 and 38, 3,048 |
| 5. Two copies until a request is in time again; leave only if a copy helped | 33.0 | 75 / 88 | 157 / 136 | |
| 6. Move to the replica that delivered the copy; skip those that did not | 183 | | | |
| 7. Trials restart when the latency has doubled | 57.1, 38.9 | 41 / 59 | 157 / 154 | 44 to 46, 3,200 to 5,200 in 5 s |

Replicas changed between rows 4 and 7 as well, so the heal column does not measure the client alone.

- **Step 1** moved nearly every session away from its origin for 15 s during one slow second of the cluster. That
  led to step 2.
- **Step 2** was a regression at the peak: queues that grow from 10 to 200 ms look like a slow origin. At 40,000/s
  and K=1 it resent 12,404 requests against 580, and p99 rose from 271 to 371. I guessed that false probation was
  the whole cause. Step 3 cut the origin changes but not the resending, much of which came from trials.
- **The first trial** compared the copy with the estimate alone. In the model it blamed a correct origin whenever a
  backlog had just drained. It now also needs the next request to be slow.
- **Step 4** still had 200 late events during a heal, 151 of them beside 184 confirmations, and a rejoin
  of 0.73 s against 0.54. After step 5 there were 96, and the rejoin took 0.52 s.
- **Preferring replicas that have just replied** meant the 14 subscribed ones, and liars can be 10 of those. A replica
  that replied until it was unsubscribed now counts too.
- **Step 6** fixed two bugs that the model and the trace found, and did not cause its 183. In that run one session sent
  both copies to liars, adapted to 170 ms and waited 32 round trips for its next trial. One session of 49 is
  enough to decide the p99. In the model, step 7 takes the sessions that are still slow after 3 s from 7 in 100 to at
  most 1. The run with 57.1 also had 52.7 before the liars began.

With all steps but the last, `ten-followers-down` gave 70 in the two seconds after the kill and 33.3 afterwards, against
a fault-free 33.8. Before, on tmpfs, it gave 152 and 31.2 against 16.1.

At the end, `liars-false-replies` gave 28.3 against 32.1, and `liars-false-votes` 28.3 against 27.3.

## Limits that were loosened, and restored

Steps 2 to 5 broke two model tests, and their limits were raised to let them pass: ten slow origins had to be left within
6 s instead of 1 s, and one that was always slow within 6 s instead of 3 s. That was the wrong remedy. The original limits
hold again, after three changes:

- Three copies instead of two. With ten slow origins of 31, both copies reached one in 2 of 12 seeds.
- The first trial comes after 8 round trips instead of 16.
- A trial's copy no longer counts as a sample of the origin's latency. It made a slow origin look like queueing.

## Options not built

- **A lower timeout.** Every short stall would move every session and resend its window.
- **Asking the replicas whether the cluster is slow.** It would remove the remaining false copies, but needs a new
  message, and f+1 answers because one can lie.
- **A trial that really changes the origin.** A third of them would go to a liar and cost a slow request. A copy
  costs none.

## What remains

- An origin that is less than twice as slow as the others is kept.
- A session with over 128 KiB in flight has only trials and the timeout, and above 256 KiB only the timeout.
- Each affected session has about two slow requests, so a phase of a few seconds that includes the fault can miss
  1.5 times.
- At the K=1 peak 1.2% of the requests were resent in the median of three runs, against 0.7% before.
