# R1304: saturated cores have correct leaders replaced

Open. **Found by** the scenarios on 078896ee, with 31 replicas and the load generator on 16 cores, where the p50 was 40 to 70 ms before any fault. No run lost or repeated a payment, and no rejoin missed the 10 s.

| Scenario, one run each | View changes | With v0.4.0 on the same cores |
|---|---|---|
| `link-60-mbit`, which sets no limit and passed, with rejoins of 2.3, 1.3 and 3.1 s | 7 in 130 s | Not run |
| `link-120-mbit`, likewise | 6 | Not run |
| `clients-flood` | **2**, with a p99 of 1.2 s | 0, with 0.6 s |
| `sync-storm` | **2** | Not run |
| `liars-fetch-flood` | **2**, with a p99 of 6 to 9 s and a longest wait of 10.3 s | Not run |
| `links-all-120-mbit` | **1** | Not run |
| `uplinks-slow-state-downloads`, whose p99 was 3.2 s before any download | **3** | Not run |
| `uplink-shared`, whose load also exceeds the uplink | **3**, with a p99 of up to 5 s | 0, with up to 16 s |

In `link-60-mbit` the followers logged `deadline` or `score` at the full speed of the quorum clock, while the longest commit gap was 89 ms. So single lanes waited for 0.75 s while blocks committed.

**On 32 quiet cores,** v0.4.0 and 0ba2c691 ran alternately, three times each, and neither had a view change too many. `restart-and-cut-ten`, `uplink-shared` and `link-60-mbit` passed every time, with equal rejoin times.
`clients-flood` had a p99 of 45 to 127 ms with v0.4.0 and of 69 to 89 ms now, but [failed in both](../weakened-tests.md#a-flood-that-was-too-weak) because nothing was refused.

**One cause,** traced with 19 replicas on two busy cores. A peer is charged the elapsed time of its frames, which includes the time for which the thread had no core. The leader was charged 30 to 100 ms for single
frames, and then left correct origins unread for up to 460 ms. It had to fetch one batch that followers had held for over 400 ms. That run changed no view, and the larger ones were not traced, so the same cause there is an inference.
v0.4.0 charges in the same way. Why it did better is not known. A cluster of seven behind a shared uplink changed no view with either build, in two runs each.

**`liars-fetch-flood` may have a cause of its own.** v0.4.0 dropped the excess requests of a flood, and this build answers each with a refusal. With seven replicas on two busy cores and a fifth of the load, neither build changed a view,
and the p99 at the flood's onset was 362 and 766 ms with v0.4.0, and 745 and 971 ms now. That scenario has [passed at a small size while broken](../fault-scenarios.md) before.

**No fix was built.** The thread's CPU time would be exact, but shares are parts of `GOMAXPROCS` cores. Elapsed time is what shrinks the share of a flood when the process gets fewer, so that change needs the flood scenarios on saturated cores.

**Wrong guess.** Every start logs a `handover` of view 0, which has no leader. The runner does not count it, nor the views through which it pauses leaders until the planned one leads.

**Test.** `TestPeerIsNotChargedForTimeWithoutACore` is expected to fail.

## Further scenarios on 32 free cores

Three runs each of e12f95f6, alternating with v0.4.0:

| Scenario | This version | v0.4.0 |
|---|---|---|
| `liars-fetch-flood`: p99 under the flood, ms; all pass | 66, 52, 96 | 35, 40, 33 |
| `sync-storm`: p99 in the storm, ms; all pass | 32, 30, 32 | 27, 24, 25 |
| `uplinks-slow-state-downloads` | 3 pass | 3 pass |
| `clients-flood`, with bursts only in this version | 3 pass | 3 fail for lack of a refusal |
| `links-all-120-mbit`, which fails by one view change | 2 pass | 1 passes |

So the seconds of waiting under the fetch flood came from the saturated cores, but that flood does cost this version more. Without a fault, the p99 of these direct requests is 20 to 22 ms, against 14 to 16.
