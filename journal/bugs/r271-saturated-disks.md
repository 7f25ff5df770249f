# R271: a censor that saturates the disks slows its own deadline

Partly fixed, by [a rule on omitted lanes](#the-rule-on-omitted-lanes). **Found by** a review of the [timing model](../timing-model.md), and reproduced in the simulator.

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

## What a rule for suspicion could gain

The test waited 12.8 s at 8 MB/s and 25.9 s at 3 MB/s, both before and after the fixes of R1201 and R1204. In an experiment, the followers suspected the censor 0.85 s after the submission, without any
evidence. The waits were then 2.28 and 4.79 s, against the bound of 4.83 s. So a rule on omitted lanes could meet the bound at 8 MB/s, and has almost no time to gather evidence at 3 MB/s.

## The rule on omitted lanes

A proposal needs no log write, and a correct leader serves the lanes in turns. A follower therefore suspects a leader that serves one lane for more than a round, and omits another that had had a pending commit for 1.5 T before that round.
That time leaves out the allowance for writes, and keeps those for round trips and full links. The removed rule counted committed bytes, which a correct leader has in flight. This one counts only proposals that arrive after the deadline.
With fast disks the ordinary deadline comes first. No message changed.

| Wait of a payment, one seed | 8 MB/s | 3 MB/s |
|---|---|---|
| The censor, before | 12.8 s | 25.9 s |
| The censor, now | 3.6 s | 8.7 s |
| A leader that saturates the disks and stops proposing 0.6 s after the submission | 3.3 s | 6.3 s |
| A correct leader beside two floods, the longest wait | 2.6 s | 6.9 s |

Seven real replicas with syncs of 120 ms, 2.5 times the load that they could save and two flooding members kept their view in two runs, and nobody suspected an omission.

**Still open.** At 3 MB/s, which is less than the standard load needs, even a correct leader exceeds the bound. By calculation, a faulty leader that ignores its limit on the weight in flight can still queue 64 MiB of writes before a view change.

**Tests.** `TestPaymentBoundHoldsBesideACensorWhoseBlocksSaturateTheDisks` has the ordinary bound at 8 MB/s, and an expected failure at 3 MB/s. `TestCorrectLeaderOmitsNoLaneBesideFloodsThatSaturateTheDisks` holds the other side.
