# R2043: polls and hedges kept saturated cores saturated

**Found by** the [scenario with participants](../participants.md#1000-participants-on-one-machine): 400 gateways and four voters on two cores needed 18 s to recover from a cut.

**Cause.** Each gateway sent about 15 queries a second, of which about half were polls at fixed intervals. A response then took 300 to 700 ms, so the hedge after 400 ms added a further third,
and demoted one correct voter after another. A recovery is a chain of queries, each of which waited in those queues.

| Fixed values, one run each on a busy machine | Until the streams are complete, s |
|---|---|
| Unchanged | 7.2 to 12.3 in five runs |
| The poll for incoming payments once a second | 15.0 |
| A hedge after 2 s | 7.4 |
| Both, and a sweep every 4 s | 3.1 |

**Wrong guess:** that the poll for incoming payments alone was the cause. In a closed loop it had already slowed down to the response time.

**Fix.** A participant's reader measures by how much each voter's latest response exceeds its fastest, for the queries that wait for no block. While the excess of f+1 voters is over 25 ms, the hedge, that poll and
the sweep of a member without reservations slow down in proportion, at most fourfold. Distance is no excess, and faulty voters alone cannot cause one. The poll that checks revocations keeps its interval.
Members with a replica are unchanged.

**Cost.** While queries wait in queues, an incoming payment is seen up to 450 ms later, a silent voter is passed over after up to 1.6 s, and a reservation that no call waits for is swept up to 3 s later.
A link whose round trips vary by over 25 ms causes the same. A route that becomes 100 ms longer does so for up to 75 s.

**Tests.** `TestParticipantPollsAndHedgesLessWhileItsQueriesWaitInQueues` fails without the fix. `TestFaultyVotersAndDistanceSlowNoPollDown` covers the valid cases.
