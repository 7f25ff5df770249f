# R2041 and R2045: every link is capped

## R2041: the backlog does not drain

Open. **Found by** a measurement of [mass rejoins](../mass-rejoin.md#still-open) before v0.4.0. It still shows in the simulator, with 31 replicas, links of 25 Mbit/s in both directions, and 8,000 payments a second through eight origins.

| Base timeout | The backlog of 30 s without a quorum | View changes |
|---|---|---|
| 2.51 s, as in the first run | Drained after 43 s with one seed, and was at 4% after 60 s with another | 1 each, against 12 then |
| 0.5 s, one seed | Grew by a third in 60 s. The cluster did not carry this load before the outage either | 6 |

**Cause.** The downlinks are about a third full. A relay needs 100 ms for the 30 copies of one request, and several times that for a full batch. Voters wait for a push only as long as an uplink of 32 Mbit/s needs.
They then fetch the batch from its origin, whose uplink fills with those responses, and they report the relay, so the origin sends them later batches itself. The time of one broadcast also exceeds the target of the credit,
which then falls to its minimum although the other uplinks are idle.

**Attempts,** with 19 replicas and links of 3.7 times the load, three seeds each. The backlog is 240 requests, and should have drained after 8 s. Each attempt is the most that such a rule could gain, with no defense against faulty peers.

| Attempt | Requests left |
|---|---|
| None | 324 to 409 |
| Followers wait 0.5 s longer before they fetch a lane | 231 to 357 |
| No report against a relay counts | 376 to 444 |
| Both | 248 to 315 |
| Both, and no direct copies | 185 to 373 |
| All three, and a target of 1 s for the credit | 32 to 142 |
| The longer wait, and batches of at most 16 KiB | 231 to 357 |

None drained in time, and the longer wait would lengthen the bound of a payment, so none was kept. Splitting a batch among several relays was not tried.

**Test.** `TestBacklogDrainsWhileEveryUplinkIsCappedToo` is expected to fail. Its control, with links of 16 times the load, passes.

## R2045: a needless view change

**Found by** the scenario `links-all-120-mbit`, in one of three runs of e12f95f6. That was before the fix of [R1304](r1304-saturated-cores.md), which may have been its cause.

The simulator does not show it. With 31 replicas at one site and the standard load, every link fell to 105 Mbit/s, which is 120 less the overhead of TCP and TLS. None of 21 seeds changed the view in the next 5 s,
with queues of 1 to 20 ms for each connection. The p99 was 175 to 315 ms. The scenario itself was not repeated, since it needs 32 quiet cores.

Later, on 32 cores that ran nothing else, the scenario passed all of 16 runs without a view change: four each of ad509575 and 217505ec, and eight of 9ccfa480. At the earlier rate of one in three, that has a chance of 0.2%.
The p99 was 85 to 124 ms, and missed its target of 100 ms in eight runs. Seven of those were the second of an alternating pair, whichever commit that was.
No test can be expected to fail, since neither the simulator nor the scenario shows the bug any more. The scenario remains its test.
