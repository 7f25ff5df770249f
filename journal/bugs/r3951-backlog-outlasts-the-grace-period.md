# R3951: correct leaders on slow uplinks are replaced one after another

Open. **Found by** the simulator: in seed 22100006 of 11acc463, with 100 voters, the time from the heal until all was saved was 32.5 s.

**How it showed.** That seed has links of 100 Mbit/s, and its first 33 leaders are Byzantine or twins. The check of the rejoin passed. But the correct leaders of views 34 to 45 were each replaced for their
`deadline` after 0.33 s, and no block with a request committed in them. The trace was stopped at 16 s.

**Cause.** A new leader has 0.6 T, which is 300 ms, to commit the overdue batches that it inherits. It sends every voter a copy of its NEW-VIEW, which took 130 ms, and of headers that name each of 727 batches, which took over 300 ms more.
The view ends before the first such header has a quorum, so the next leader inherits the same backlog. Only an [extended view](../../docs/internals/timing.md#backoff) has more time, and with 100 voters that is one in 34 or more, after 34 have failed.

**It breaks the bound of a payment** behind faulty leaders, which assumes that a correct leader commits within ten round trips. No safety check failed. It needs neither that seed's tuning nor more than a few leaders that propose nothing:

| Voters, links, single payments a second from all members | Leaders that propose nothing | Views that end | The backlog has drained after |
|---|---|---|---|
| 100, 1 Gbit/s, 500 | 4 | 4 | 1.7 s |
| 100, 100 Mbit/s, 500 | 4 | 44 | Not within 15 s; it had grown to 7,367 |
| 100, 100 Mbit/s, 300 | 12 | 48 | Not within 15 s |
| 31, 100 Mbit/s, 1,000 | 8 | 8 | 2.7 s |
| 31, 25 Mbit/s, 500 | 1 | 1 | 0.7 s |
| 31, 25 Mbit/s, 500 | 4 | 22 to 23 | 8 s |

**Attempts.** Each applied until the view's first block with batches had committed. The figures are the last view, with 31 voters on 25 Mbit/s and 4 or 8 such leaders.

| Attempt | Last view |
|---|---|
| None | 22 to 24 |
| At most 32 or 64 batches in a block | 7 to 10 |
| At most 128 | 44 to 45; in one of two runs the backlog grew for all 15 s |
| At most 64 or 128, and one such block in flight | 44; the backlog grew |

Small blocks help, presumably because a prepared one survives the view change. But a limit that is too large for the link made the stall longer, a leader does not know its link's rate, and each further block costs two certificates
for every voter. So none was kept. A longer grace period would lengthen every run of faulty leaders. A header that names only the end of each lane, or a NEW-VIEW through relays, would be a change of the protocol.

**Test.** `TestCorrectLeaderOnASlowLinkCommitsTheBacklogOfFaultyLeaders` is expected to fail with 19 voters on 10 Mbit/s. Its control on 100 Mbit/s passes.
v0.5.0 has the bug too: it replaces five correct leaders in that test.
