# R2043: polls and hedges kept saturated cores saturated

Partly fixed. **Found by** the [scenario with participants](../participants.md#1000-participants-on-one-machine): 400 gateways and four voters on two cores needed 18 s to recover from a cut.

**Cause.** Each gateway sent about 15 queries a second, of which about half were polls at fixed intervals. A response then took 300 to 700 ms, so the hedge after 400 ms added a further third,
and demoted one correct voter after another. A recovery is a chain of queries, each of which waited in those queues.

| Fixed values, one run each on a busy machine | Until the streams are complete, s |
|---|---|
| Unchanged | 7.2 to 12.3 in five runs |
| The poll for incoming payments once a second | 15.0 |
| A hedge after 2 s | 7.4 |
| Both, and a sweep every 4 s | 3.1 |

**Wrong guess:** that the poll for incoming payments alone was the cause. In a closed loop it had already slowed down to the response time.

**Fix.** A participant's reader measures by how much each voter's latest response exceeds its fastest, for the queries that wait for no block. While the excess of f+1 voters is over 25 ms, the hedge waits longer, and that poll and
the sweep of a member without reservations slow down in proportion, at most fourfold. Distance is no excess, and faulty voters alone cannot cause one. The poll that checks revocations keeps its interval.
Members with a replica are unchanged.

| Until all pay again and the streams are complete, on two cores, alternately, s | Before | After |
|---|---|---|
| 400 gateways, three seeds at once | 9.6 to 12.1; 5.9 to 7.6; 11.3 to 12.0 | 4.0 to 4.7; 3.0 to 3.5; **10.9 to 15.2** |
| 500 gateways, in the same runs | 12.9; 13.1; 16.7 | 6.1; 9.0; **16.7** |
| 400 gateways on a machine with a load average of 100 | 14.4; 11.5; 18.3 | **13.2**; **10.4**; 6.6 |

In the last run of the first two rows, the virtual CPUs waited 4 s for their host, against at most 1 s in the others.

**What remains.** A payment takes about ten queries of its own, and a gateway that reconnects has no priority over them. Where the payments alone saturate the cores, the recovery still misses the 10 s.
That has no quick test: it needs hundreds of gateways for 45 s, and whether it shows depends on the speed of the cores, as the table does.

**Cost.** While queries wait in queues, an incoming payment is seen up to 450 ms later, a silent voter is passed over later by four times the excess, after at most 1.6 s, and a reservation that no call waits for is swept up to 3 s later.
A link whose round trips vary by over 25 ms causes the same. A route that becomes 100 ms longer does so for up to 75 s.

**Tests.** `TestParticipantPollsAndHedgesLessWhileItsQueriesWaitInQueues` fails without the fix. `TestFaultyVotersAndDistanceSlowNoPollDown` covers the valid cases.

**Independent check.** Instant payments to and from a participant on jittery links, with 1 of 4 and 3 of 10 voters silent, found [H3996](h3996-jitter-delays-a-hedge.md). The tables above precede its fix.
Jitter of up to 100 ms each way also raises the median of an instant payment to the participant from 0.42 s to about 0.6 s. Lying voters, revocations and key changes were checked only by reading.
