# Timeouts that were not the origin's fault

**Problem.** A session cannot tell a silent origin from a stalled cluster, and left its origin for 15 s after each timeout, doubling up to 2 minutes. On 31 machines a cold start or a view change stalls
the cluster for longer than the timeout of about 300 ms, so most gateways left their own replica together. In one traced run, 80% of the requests went through another replica without any fault,
and 57% with ten replicas down. Each paid a further hop, and had no useful schedule. Each change of origin also resends the window, and holds new requests for a round trip.

The old remedy shortened the penalty if a request that was not resent was confirmed. It kept the doubling, and a small backlog is resent before that proof can arrive.

| Option | Result |
|---|---|
| Compare the block's time with that of the copy | Not possible: a block's time may be 0.7 s old |
| Count the blocks between two replies | Not built. A slow origin in an otherwise idle cluster looks like a stall |
| Return after 1 s, and double only then | Added later, see below. A withholding origin gets a second turn |
| Name the origin in the reply | Not built. It changes the wire format and the reply cache |
| **Look for a request that only the origin can have delivered** | Chosen |

A request counts as the origin's if it was never copied, or was confirmed within half the lowest latency after its first copy. That alone would also clear a slow origin that delivers at last. So the request must have taken less than twice the
usual latency, or an earlier copy through another replica must have taken longer than that. The penalty and its doubling are then undone, and the remaining requests go to the origin.

**Wrong guess: that this was enough.** In the next run, 38% of the requests still went elsewhere after a view change of 0.53 s. The request that timed out had been late first, which made the origin suspect, and the backlog's next late request then
ended its use with the long penalty. The suspicion is now undone too.

In the model, with a latency of 100 ms, the session was not back 300 ms after the stall for any of 25 lengths from 0.3 to 2 s. It now is for all, and an origin that is itself late by as much keeps its penalty.

## A cluster that is slow, not stalled

With both changes, no request of an instant load went through another replica. But in the first run on fresh machines, whose links delay packets for half a minute, 49% still did. Blocks came slowly there and never stopped, so the
proof was rare, and the busiest firm's five timeouts had doubled its penalty to 16 s. What tells a faulty origin from a slow cluster is that it fails again at once. So eight rounds in time through the member's replica reset
its doubling and make its next timeout cost 1 s, and a second timeout in a row costs 30 s. The proof also applies after a second late request. This step has run only in the model and the simulator.

**What remains.** Two late requests in a slow cluster can still move a session for 15 s, which costs a hop and no answer. In the model, that happened in 18 of 220 slow periods of a sparse session: those that
covered exactly two requests and ended at once. It never happened in 240 that faded out. The session sees the same as behind a slow origin. Giving the member's replica a second turn after 1 s removed all 18, but a slow origin
then delayed two more requests, by 20 to 25 ms, which failed `TestSlowOriginIsLeftAfterTwoLateRequests`. That change was left out. A faulty own replica can have itself cleared, by releasing its requests at the timeout or by working for eight rounds. It then delays its own member by about one timeout each time.
