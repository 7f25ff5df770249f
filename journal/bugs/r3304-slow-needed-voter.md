# R3304: a slow needed voter delayed payments far beyond its own delay

- **Found by** a measurement of the main job on 31 and 100 machines.
- **Symptom.** With f voters away, the median payment took up to 619 ms with 31 voters and 4 to 7 s with 100, while most machines were half idle.
- **Cause.** Three rules compared a voter with the quorum rank, or counted absent voters, and so lost their meaning with f away. The slowest voter relayed batches. One late batch made the leader await a lane, or all of them, for seconds.
  The interval could not grow enough for a saturated voter.
- **Fix.** Relays are compared with the median, awaits need lasting evidence, and the interval follows the time that commits spend in queues. [The decision](../slow-needed-voter.md) has the measurements.
- **Tests.** `TestSaturatedNeededVoterGetsFewerBlocksAndNoBatchesToRelay`, `TestAbsentVotersCountAsReportsOfALateBatchBesideAVoterThatKeepsReporting`, `TestLeaderAwaitsEveryLaneForAMultipleOfItsCongestion`, and the scenario `slow-voter-in-every-quorum`.
- **Open.** [On 100 machines](../time-table.md#100-voters), the 33 rejoined within 1.8 s, and the small firms waited 0.4 s at the median. The busiest firm still waits for seconds.

## The busiest firm

**The question for 100 machines.** In which queue do the busiest firm's payments wait while 33 voters are away: the gateway's, the session's window, the origin's credit or the leader's?
The simulator does not show the wait once its gateway has the real one's limit of 256 requests: all firms then wait equally, 0.45 to 0.95 s. The number of voters is part of the symptom, so fewer machines cannot answer it.
