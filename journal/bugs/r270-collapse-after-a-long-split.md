# R270: copies kept thin links full after a long split

**Found by** a measurement of [R7](r7-duplicates-on-full-links.md) with a split of 40 s in place of 15, during the fix of [R171](r171-prolonged-hold.md).

**How it showed.** Seven replicas have links of 10 Mbit/s and a load of 3, in requests of 78 KB. In 7 of 16 simulated runs, the backlog had not drained after 80 s, and in one that was traced about twice
the saved payload was ordered. Real processes executed 3,992 of 5,000 payments a second, with 22 view changes.

**Cause.** An origin assumed that a client still needs every request that it has queued. A session does not tell an origin that it has left, so each origin that it had tried sent its backlog.

**Fix.** An overloaded origin refuses the backlog of a session that has queued nothing for a second. A session that has left ignores the refusal, and one that has stayed submits again.
The first submission stays queued, or a light session could starve behind its member's busy ones.

The backlog now drains in 23 to 39 s in 24 simulated runs. On real processes it takes about 32 s and one view change, also with the client of 7ebecb2.
A split of 120 s showed [two further causes](r311-view-changes-under-a-backlog.md).

| Other attempt | Simulated result |
|---|---|
| Drop the copies of a committed request for 60 s | 4 of 16 runs undrained. It would also delay the recovery of a lost reply |
| Sessions withdraw what they leave queued | 21 to 29 s, but it needs a new message and new clients |
| Refuse whatever has waited for a second | 22 to 33 s, but it also refuses sessions that are making progress |

**Cost.** A session that stays and sends nothing for a second halves its window and sends its backlog again. A request that crosses the refusal may be ordered early, without effect, and is then ordered again.

**Tests.** `TestBacklogOfALongSplitDrainsOnLinksOfThreeTimesTheLoad`, `TestOverloadedNodeRefusesTheBacklogOfAnIdleStream` and `TestOnlyIdleStreamsAreTruncated`.
