# R311: views kept changing while a very long backlog drained on thin links

**Found by** a measurement of the fix of [R270](r270-collapse-after-a-long-split.md) with a split of 120 s in place of 40. It was not run on real processes.

**How it showed.** In 5 of 20 simulated runs the backlog had not drained after 150 s and 70 to 102 view changes. Requests were saved at about the rate of the load.

**Causes.** On full links some voters fall behind and install snapshots.

1. An origin that installed a snapshot sent all of its unordered requests again, although the skipped blocks had ordered most of them. Those copies reached several times the saved payload,
   so more voters fell behind. They showed only once the copies were counted by their origin.
2. A voter may wait up to 4 s for a batch that is queued, and the deadline of 0.75 s did not allow for that.

**Fix.** After a snapshot an origin drops the batches up to its lane's committed position and keeps the rest. It starts a new incarnation only if that position is beyond its last batch.
The deadline and the score allow for the queue allowance, as far as [recent batches explain it](r512-framed-leaders.md). A leader's turn does not grow.

| Change, 20 simulated runs each | Time to drain, s | Median and most view changes |
|---|---|---|
| None | 75 to over 150 | 17, 101 |
| View timers frozen, as a probe | 70 to 116 | |
| The deadline alone | 73 to over 150 | 1, 47 |
| With it, a congested origin admits nothing while its oldest batch is uncommitted (removed) | 71 to 143 | 1, 17 |
| The snapshot alone | 70 to 86 | 11, 26 |
| **Both**, 32 runs | 71 to 85 | 1, 8 |

**Cost.** For up to 32 s after batches from a correct peer were late, faulty leaders can add up to 4 s to a payment's wait, once for all of them. A silent leader is replaced as before.

**Tests.** `TestOriginSendsNoRequestAgainAfterASnapshot`, `TestBacklogOfATwoMinuteSplitDrainsWithinTwoMinutes` and `TestJudgeLeader`.

**Independent check.** Seven processes on links of 10 Mbit/s drained the backlog of a 120 s split in 76 s, with one view change. 7ebecb2 saved a third of the load, with 17.
The cost exceeds the promised bound, and is open as [R680](r680-bound-after-late-batches.md).
