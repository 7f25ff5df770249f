# Open: copies keep thin links full after a long split

**Found by** a measurement of [R7](r7-duplicates-on-full-links.md) with a split of 40 s in place of 15, during the fix of [R171](r171-prolonged-hold.md). It was not run on real processes.

**How it showed.** Seven simulated replicas have links of 10 Mbit/s and a load of 3, in requests of 78 KB. In 7 of 16 runs, before and after that fix, the backlog had not drained after 80 s. In one
that was traced, views changed every second, the saved rate fell below the load, and about twice the saved payload was ordered.

**Cause.** Clients leave their backlog queued at each origin that they abandon. Of 380 copies that origins sent in one run, about 180 were of requests that had been committed or first sent too long ago for the
index, 65 of batches that were unordered for over 5 s, and 116 of requests that were not in that origin's index, presumably because their batch was still in transit.

**Failed attempt.** Dropping the copies of a committed request for 60 s left 4 of 16 runs undrained. It would also have kept a client from recovering a lost reply for that long.
An origin cannot recognize the last kind of copy, so a fix needs clients to withdraw what they leave queued.

**Test.** `TestBacklogOfALongSplitDrainsOnLinksOfThreeTimesTheLoad`, an expected failure.
