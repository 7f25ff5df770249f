# R312: correct leaders handed over beside a hidden voter with syncs of several seconds

**Found by** the test that found [R310](r310-decaying-write-delay.md), in the simulator. It was not run on real processes.

**How it showed.** Of four replicas, a mute Byzantine one claims a fast disk, and a correct one syncs in 2 to 2.6 s. No view was stable, and requests waited up to 208 s. With syncs of up to 3 s, nothing was saved in five minutes.

**Cause.** The views were extended for that voter, but two limits of a leader's [block time](../block-time.md) allowed only for the write delay at the quorum rank.

- It took a proposal without a certificate after 5 s for one that voters refuse, and handed over.
- It ordered batches only on a basis of the last 4 s. Each empty block was certified later than that, so it proposed the next.

**Fix.** In a view with more than three doublings, the leader hands over for a stale proposal only at the end of its turn, and accepts a basis of the last 8 s. What voters accept is unchanged.

| Syncs of up to | Requests saved in five minutes, three seeds | With the first change only | With both |
|---|---|---|---|
| 2.6 s | 2 to 7 | 16 to 17 | 26 to 27, stable from view 18 |
| 3 s | 0 | 15 to 17 | 23 to 24, stable from view 18 |
| 4 s | 0 | 2 to 5 | 14, stable from view 27 |
| 6 s | 0 | 0 | 4 to 5 |

A disk with syncs of over 3 s counts as hung, so the last two rows have more than f faults.

**Cost.** In such a view, the time of a correct leader's block can be 8 s old while readings are lost, and a proposal that voters do refuse delays requests until the end of the turn.

**Test.** `TestViewStabilizesBesideAHiddenVoterWithSyncsOfSeveralSeconds`.

**Independent check.** Of four processes, one withheld its votes and another's syncs took 2.6 s. The view was stable from 18, as simulated. Payments waited up to 112 s before that, and 10 s afterwards.
