# R3304: a slow needed voter delayed payments far beyond its own delay

- **Found by** a measurement of the main job on 31 and 100 machines.
- **Symptom.** With f voters away, the median payment took up to 619 ms with 31 voters and 4 to 7 s with 100, while most machines were half idle.
- **Cause.** Three rules compared a voter with the quorum rank, or counted absent voters, and so lost their meaning with f away. The slowest voter relayed batches. One late batch made the leader await a lane, or all of them, for seconds.
  The interval could not grow enough for a saturated voter.
- **Fix.** Relays are compared with the median, awaits need lasting evidence, and the interval follows the time that commits spend in queues. [The decision](../slow-needed-voter.md) has the measurements.
- **Tests.** `TestSaturatedNeededVoterGetsFewerBlocksAndNoBatchesToRelay`, `TestAbsentVotersCountAsReportsOfALateBatchBesideAVoterThatKeepsReporting`, `TestLeaderAwaitsEveryLaneForAMultipleOfItsCongestion`, and the scenario `slow-voter-in-every-quorum`.
- **On 100 voters.** The 33 [rejoined](../time-table.md#100-voters) within 1.8 s, and the small firms waited 0.4 s at the median. The busiest firm still waited for seconds, for another cause.

## The busiest firm

**The question for 100 machines.** In which queue do the busiest firm's payments wait while 33 voters are away: the gateway's, the session's window, the origin's credit or the leader's?
The simulator does not show the wait once its gateway has the real one's limit of 256 requests: all firms then wait equally, 0.45 to 0.95 s. The number of voters is part of the symptom, so fewer machines cannot answer it.

**The answer: in none of them, but before the gateway.** 100 machines with four cores and round trips of 20 ms ran a build that logged those four queues. The busiest firm's generator had four further cores.
In the first run its payments took 783 / 5,939 ms (p50 / p99), while its session's requests took 0.2 to 0.3 s and its lane held under 1 MiB. It was as slow before any voter was killed.

The machines allow 20,000 open files, which leaves a gateway among 100 members 7,710 connections, and 6,747 waiting calls. A stall of 0.7 s reaches that at 9,300 payments a second. The generator then opens up to 12,000, and the gateway closes
each further one after an answer or a refusal, and logs `gateway_connection_limit`. The generator went from 0.7 to about 3 of its 4 cores, and did not recover. That it spent them on dialing is an inference, since it was not profiled.

| The last 16 s with 33 killed, one run each | The busiest firm, p50 / p99 in ms | The others | Its generator's cores |
|---|---|---|---|
| Unchanged | 783 / 5,939; 2,818 / 10,428 | 250 / 735; 402 / 1,066 | 3.1; 2.7 |
| Origins ignore their credit | 734 / 5,382 | 280 / 812 | 2.6 |
| The generator reuses its last idle connection before it dials (not kept) | 2,675 / 11,682; 2,826 / 13,156 | 452 / 1,336; 510 / 2,136 | 3.1; 2.8 |
| **`--connections 6500`** | 325 / 1,843 | 307 / 1,377 | 0.7 |

So the number of voters only lowers the limit and lengthens the stalls. A firm meets this whenever its callers open more connections than its gateway [holds](../../docs/reference/limits.md), which is about 42,000 with the documented open-file limit.
That limit could not be set on those machines.

**Wrong guess.** The simulator showed the symptom at first, with 6.5 s against 0.8. Its gateway had sent a backlog as one request for each payment, which the real one does not.

**Test.** `TestCallersBeyondTheConnectionLimitRetryWithoutNewConnections` is expected to fail: during a stall, 200 callers opened 1,437 connections beyond the limit. It shows that cause, but not the wait of 10 s,
which needs thousands of callers that saturate their cores.
