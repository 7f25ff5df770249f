# Client failover without retry storms

## Problem

A client sends through one origin. It must leave a dead or withholding origin within a fraction of a
second, but from outside such an origin looks like a paused leader, an overloaded cluster, lost replies or
a 150 ms link. In those cases resending only adds load.

All figures come from a 32-core machine that other jobs kept at a load average of 60 to 200, one run each.
They show mechanisms, not the product's speed.

## Options considered and not built

- **An acknowledgment per request, or pings to the origin.** Detects a dead origin but not a withholding
  one, and costs a message per request. A timeout is needed anyway.
- **A doubling timeout.** Three liars in a row would cost 1.75 s. The timeout stays constant for six
  consecutive origins instead, and origins are tried in random order.
- **Sending every request through several origins.** Multiplies the load exactly when the cluster is stalled.
- **Failing over on f+1 "out of order" replies.** Any replica can cause those by ordering its own copy of
  a request early, so they are ignored.

## What was built, in order

1. **Probe with the oldest request only.** A timeout costs one request; the rest are resent once it is
   confirmed. A one-minute stall gets at most about 50 retries per session in the model test. I expected this
   to rule out storms. It did not: with 31 overloaded replicas at K=1, 68,930 of 200,000 requests were
   resent, and 191,902 in a second run. Under overload the probe is always confirmed, through the old
   origin, and the whole window followed it.
2. **Wait while the previous origin delivers.** A confirmation of a request that was not resent proves
   that the old origin works. Resending is then postponed and the origin's penalty is shortened. With 7
   replicas at three times their capacity, they accepted 150,499 requests for 150,378 saved. With 31
   starved replicas and commit gaps of 1.8 s, 47,855 were still resent; that count includes requests that
   an origin had refused, and I did not separate the two.
   - Waiting for every backlog made a real failover 57 ms slower in the model, so backlogs under 64 KiB
     are resent at once.
   - Not waiting at all before the first proof resent the window again, since the next confirmation is
     often in the next block. The first wait is half a round latency.
3. **Two latency estimates.** After a paused leader, the highest latency was 1,858 ms for a 566 ms gap. A
   session had moved to the paused replica, and the stall's backlog had given hundreds of high samples
   and so the longest timeout. The no-progress timeout now uses one sample per round trip. The age
   limit, which stops an origin from releasing requests one by one, still uses all of them. A pause then
   gave 572 ms for a 557 ms gap, and a model test covers the case of the withholding second origin.

With 7 replicas, 5,000 instructions/s and K=5, no instruction was wrong, refused or unanswered:

| Fault | Longest gap | Highest latency |
|---|---|---|
| Leader stopped cleanly | 33 ms (127 in an earlier run) | 66 ms (237) |
| Leader killed | 41 ms (50) | 61 ms (74) |
| Leader paused | 557 ms (566) | 572 ms |
| Two followers paused | 10 ms (71) | 277 ms (315) |
| All killed, restarted after 0.3 s | 714 ms (694) | 833 ms (784) |

## Refused against unknown

An origin's refusal proves nothing, since a liar can refuse a request and order it later. Only a request
that was never signed is reported as refused. Requests are therefore signed when the window admits them,
not when they are submitted, and overload reaches the caller as a full queue.

## Racing registrations

Of clients that race with session numbers above the key's highest, only an ascending subsequence wins.
Random numbers would let about ln(n) through per round. The first try uses the clock in microseconds. A
refused client waits a random delay and adds that delay to the highest number, so later senders have
higher numbers whatever their clocks say. In the model, 300 clients with clocks up to an hour apart open
within a second.

## Origins that are slow but inside the timeout

This design never left them. [Hedging](client-hedging.md) was added for that, and shortens most failovers too.
