# A full lane evicted the batch that superseded its run

**Found by** a search of new simulator seeds: 12003223 and 12003275, each with a `frame-leader` origin. It was not shown on real processes.

**How it showed.** On a healthy network, one follower suspected a correct leader of missing its deadline.

**Cause.** The first batch of a higher incarnation joins a lane's run only once it is verified. A lane that was full of the old run evicted that batch during its verification.
The follower kept its obligation for the old run, while the leader had moved to the new incarnation and had evicted the old batches.
In 12003275, the follower fetched the new run again and again, and never kept its first batch. Only a faulty origin overfills its lane.

**Fix.** During its verification, such a batch is not evicted. Its weight does not count either, so an invalid one displaces nothing of the run.

**A wrong guess.** The symptom is that of [R512](r512-framed-leaders.md), but the leader's fetches were not late.

**Cost.** An overfilled lane can hold up to 4 more batches, 2 MiB, until the first batch that arrives after their verification.

**Tests.** `TestFullLaneKeepsASupersedingBatchDuringItsVerification`, and both seeds in `TestSeedsFromScatteredRanges`.

**Independent check.** The unit test and both seeds fail without the fix. 200 random floods of one lane caused no panic and stayed within the 2 MiB, and the lane cases of R1 and R2 pass on real processes.
The exemption covers only the weight limit: in a unit test, a fifth incarnation still evicts such a batch, as it did before the fix. Whether that can cause a suspicion was not tested.
