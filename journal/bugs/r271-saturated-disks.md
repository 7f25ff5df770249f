# R271: a censor that saturates the disks slows its own deadline

**Found by** a review of the [timing model](../timing-model.md), and reproduced in the simulator.

**How it showed.** The leader of four replicas censors one lane and floods its own. A payment waits 0.93 s with disks of 125 MB/s, 1.35 s at 30 MB/s and 6.8 s at 10 MB/s.

**Cause.** The leader's blocks lengthen the followers' log writes, and the quorum clock slows with writes above 42 ms.

| Attempt, both removed | Wait at 8 and at 3 MB/s | Why it was not kept |
|---|---|---|
| None | 11.6 and 23.5 s | |
| The clock allows for 6 writes in a timeout, not 12 | 6.4 and 10.2 s | It misses the bound, and halves the time of every correct leader beside a slow disk |
| Suspect a leader that commits 12 MiB past an obligation | 3.9 and 8.6 s | It passes the test, but not on slower disks. A correct leader near the peak can have 32 MiB in flight before an obligation |

Neither replaced a correct leader beside two floods on such disks. With a correct leader, those floods make a payment wait 2 s at 8 MB/s.

No rule for suspicion suffices. A voter queues the writes of up to 64 MiB of proposed blocks at once, and its VIEW-CHANGE waits behind them, by calculation for 8 s at 8 MB/s. Voters would also
have to limit that queue by their disks' rates, which was not built.

Counting only the sync time of a small write was not tried: a correct leader gives a flood its turns, and causes the same writes.

**Test.** `TestPaymentBoundHoldsBesideACensorWhoseBlocksSaturateTheDisks`, an expected failure.

**Still open.** The test also requires [a longer bound](../inherent-timing-bounds.md#slow-disks-r271), but the excess is [not shown to be inherent](../timing-review.md#proposed-bounds).

## What a rule for suspicion could gain

The test now waits 12.8 s at 8 MB/s and 25.9 s at 3 MB/s, both before and after the fixes of R1201 and R1204. In an experiment, the followers suspected the censor 0.85 s after the submission, without any
evidence. The waits were then 2.28 and 4.79 s, against the bound of 4.83 s. So a rule on omitted lanes could meet the bound at 8 MB/s, and has almost no time to gather evidence at 3 MB/s.

That rule was not built. It would time a leader without the allowance for slow writes, which also protects a correct leader on saturated machines, so it needs runs at the peak on real processes.
