# R512, narrowed: a correct leader got a batch too late for its deadline

**Found by** new random seeds of the simulator: 9341697, 9342527, 9360996 and 9375977, each with a Byzantine replica. It was not shown on real processes.

**How it showed.** On a healthy network, a correct replica suspected a correct leader of missing its deadline. Each time, a lane fetch was slow because it relied on outdated knowledge.

| Cause | Fix | Test |
|---|---|---|
| An overfilled lane evicted a batch that the voter had acknowledged. Servers had already sent it later batches, and refused earlier ones for a timeout | An inventory that lacks an acknowledged batch ends that refusal | `TestEvictedBatchIsServedAtOnce` |
| A restarted leader had lost a lane. An empty lane is not announced, so servers still saw it acknowledged and sent one batch for each request | A request for an acknowledged batch gets the whole run | `TestPeerThatHasLostItsLaneIsServedAllOfIt` |
| An earlier delay had left the leader a queue allowance of about a second, for which it did not fetch a withheld batch | The leader's allowance is at most the time that its recent batches would take at 1 Mbit/s | `TestLeaderFetchesAWithheldBatchInTimeAfterItsLinkWasDelayed` |

**Failed attempt.** Letting the leader count only the delays of the last 0.5 s made it fetch queued batches twice, and 7 of 20 runs of [R311](r311-view-changes-under-a-backlog.md) did not drain.
With 2 s, one run had 60 view changes.

**What remains.** A leader that receives over 1 Mbit/s of batches cannot tell a withheld batch from a queued one. If only its own link was delayed, a faulty origin can have it replaced
once before the allowance has faded, within 32 s. If all links were, the followers' deadlines allow for it.
`TestLeaderWithABusyLinkFetchesAWithheldBatchInTimeAfterADelay` is an expected failure.

**Cost.** On a link below 1 Mbit/s, a leader may fetch a queued batch twice.

**Independent check.** Of four processes under load, one hid its batches from every leader, and the others were killed or paused 18 times. A correct leader missed a deadline only while a
second replica was paused, and no payment waited over 1.5 s. [R680](r680-bound-after-late-batches.md) lists three more failed attempts at what remains.

**Fixed since** by [measuring the progress of connections](../progress-timeouts.md). The test is now an ordinary one.
