# R14: SUSPECTs without a faulty leader

**Found by** an independent test of rejoins, the [schedule search](../search-bounds.md), and seed 40289.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Two followers, cut off 10 s apart, replaced a correct leader | A SUSPECT never expired | It expires T/2 after its reason or last copy, in the quorum clock | `TestSuspectsFromDifferentTimesDoNotEndAView`, `TestSuspectExpiresAlthoughByzantineVotersRepeatTheirs` |
| Each returned from TCP resets with a SUSPECT | The leader's refusal came while a quorum still counted as reachable, and still counted after the return | A replica without a quorum withdraws an `unresponsive` SUSPECT, and ignores a refusal from before its current contact | `TestFollowerReturnsFromRefusedConnectionsWithoutASuspect` |
| Seed 40289 | Statuses from a fault that had ended arrived after later ones. They raised the round trips, and so the push timeouts, for which nobody served a withheld batch, while one voter's clock ran | A status that was overtaken gives no sample | `TestStatusThatALaterOneHasOvertakenGivesNoRoundTrip` |
| 6 to 35 view changes at 10% loss | **The simulator.** It gave replicas no packet loss, which the transport reads from the kernel and which slows the quorum clock | Simulated retransmissions drive the transport's meter | Both schedules, with their random draws and bounds unchanged |

Any change gives seed 40289 another schedule, so its fix was checked on 7ebecb2, switched on at the heal.

**Wrong guess.** Expiry alone was expected to fix the lossy schedules. They had 12 and 35 view changes with it, and 1 and 0 with the meter too. The remaining one
falls in the first half second of loss, before the meter calls it persistent.

A replica joins f+1 SUSPECTs, so its own and those of f Byzantine voters would renew each other for ever; it needs one more to renew its own. Nothing expires while an obligation
is past its deadline, and neither does a leader's handover or the SUSPECT of a view that was left in the previous epoch.

**Cost.** A leader that died while a follower had no quorum is suspected after the limit on silence, not at once. A Byzantine replica can still keep old signed SUSPECTs, and
form a certificate from those of a quorum.

## Independent check

The change to the simulator agrees with the transport: it uses the same meter, and the same tick up to 50 replicas. Seven real processes with 20 ms round trips and 10% loss had no view change in
eight runs of 17 s, with this build and 7ebecb2 and at two loads, and their timeout rose to about 3 s. The simulator has no congestion window, so it does not predict throughput under loss.
Seven processes, of which 1, 3 or 5 ran 7ebecb2, committed in one view within 1.7 s after each of 90 random series of splits, with only a quorum running.
