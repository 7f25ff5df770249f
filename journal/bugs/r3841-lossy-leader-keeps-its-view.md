# R3841: a leader on a lossy link kept its view

Found by an independent check of the fixes of [R1304](r1304-saturated-cores.md#long-stalls-and-leaders-that-hand-over-in-turn). No release has it.

**Symptom.** The leader of four real replicas was restarted, and its successor's link then dropped to 50 Mbit/s with 3% loss. That successor kept its view.
In the simulator, the leader of an extended view still had it after 200 s, because the retransmissions kept the backoff from decaying.

| Build | p99 at 10,000 payments a second, from 3 s after the onset |
|---|---|
| 05b86092 | 8 ms |
| With the fixes of R1304 | 71 ms |
| Now | 13 ms |

**Cause.** In an extended view, and for 5 minutes after its predecessor's own SUSPECT, a leader attributed any degradation to its own work. A predecessor also sends that SUSPECT when it stops, or joins the others.

**Fix.** The leader keeps its view only if its log writes have been too slow during that degradation, as on saturated cores.
In six settings of R1304's 13 simulated machines, the view after 60 s is the same with and without this condition.

**Cost.** A leader whose saturated cores lengthen only its round trips hands over, as in v0.5.0.

**Test.** Both cases of `TestLeaderHandsOverForALossyLinkAfterOtherLeadersHaveFailed` fail without the condition.

**Slow disks** need no such handover. After a restart of the predecessor, a leader with syncs of 200 and 450 ms kept its view, at a p99 of 14 and 16 ms. It handed over at 850 ms, and with a hung disk.
