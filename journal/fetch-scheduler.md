# Filling a rejoiner's link without flooding it

**Problem.** On 446c0b1 a restart behind 120 Mbit/s took 17 s, and behind 10 Mbit/s might never end. The fetcher sent 16 requests
of 1 MiB at once and repeated each after a delay that began at 50 ms. That delay was three times a median which one peer could
fill, had no cap, and was stored in each job.

All real-process figures below come from one 32-core machine with a load average of 60 to 250 from other work. They are upper
bounds, and say nothing about the voters' p99.

## Roofline

With capacity C and live stream L, a rejoin takes at least (missing bytes) ÷ (C − L). At the standard load L is about 4.7 MB/s.

| Link | C − L | 1.4 MB of differences | 8.5 MB of compressed chunks | Measured: restart / cut / empty disk |
|---|---|---|---|---|
| 120 Mbit/s | 9.6 MB/s | 0.15 s | 0.9 s | 0.8 / 1.1 / 1.3 s with CUBIC; restart 1.8 s with BBR |
| 60 Mbit/s | 2.5 MB/s | 0.56 s | 3.4 s | 1.8 / 1.2 / 1.6 s with BBR |

Each is one run with 31 replicas, after 15 s away, or 25 s for the BBR restart. All of them fetched 0.9 to 1.5 MB of differences:
on so young a cluster even an empty disk has genesis as its base. So the link is no longer the limit. The rest is loading the
state (0.5 to 1.2 s), connecting, and waiting for a fresh checkpoint.

Replay alone shows the scheduler's own efficiency. In the simulator, with L about 1.1 MB/s and three quarters of it from one origin
(`TestReplayFillsAThinLinkWithoutDuplicates`), as time and multiple of the missed bytes:

| Replicas, link | Limit | Window and live batches kept | Also waiting for queued live batches |
|---|---|---|---|
| 7, 10 Mbit/s | 12.4 s | not in 60 s | 12.2 s, 0.99 |
| 4, 12 Mbit/s | 7.0 s | not in 60 s | 6.9 s, 1.01 |
| 7, 16 Mbit/s, 20 ms | 4.8 s | 4.9 s, 1.24 | 4.7 s, 1.02 |
| 31, 16 Mbit/s | 4.1 s | 4.3 s, 1.19 | 4.3 s, 1.03 |
| 7, 30 Mbit/s, 90 ms | 2.3 s | 2.7 s, 1.01 | 2.7 s, 1.01 |
| 31, 30 Mbit/s, ten silent servers | 1.2 s | 1.5 s, 1.02 | 1.6 s, 1.02 |

A time can be below the limit because a rejoin ends 250 ms behind the head.

| `link-10-mbit`, real processes | Restart |
|---|---|
| 446c0b1, three runs | not in 40 s, each time |
| With the scheduler and differences, alternately with those | 4.9, 4.1, 1.2 s. Loading the state took 3.4 and 2.5 s of the first two |
| The scheduler alone, which replays | 7.5, 6.1, 6.2 s |

Other single runs: 1% loss at 120 Mbit/s, 0.6 s after a cut. At 400,000/s with 7 replicas and full admission, 0.2 s after a cut and
1.7 s after a restart. Two missed their targets on the saturated machine, and need a quiet one: ten liars that stall and storm, 6.2 s;
20 of 100 replicas, 20 s, in a run where the cluster itself could not carry the load.

## The window

| Option | Why not |
|---|---|
| A fixed window | No size suits both 2 and 1,000 Mbit/s |
| The statuses' round trips as the congestion signal | A link that is shared by connection, or policed, shows no delay to them |
| A target latency from the current round trip | The window's own queue raises the round trip, which raises the window |
| Free the window whenever a request times out | On a slow link all requests time out together, which is the old flood |

These were rejected on paper. The chosen window is the delivery rate times a target latency, and only the overdue requests of f peers
leave it.

## Live batches that queue at their origins

TCP shares a link by connection. Eight responses leave the busiest origin a ninth of it, so its batches queue at the origin.

**My first rule was wrong.** It waited for twice their size divided by the measured rate. But that rate included what had been taken
from the origin, so the wait was far too short on a nearly full link. The replica then fetched the batches, the origin still sent every
one, and the two copies together exceeded the link for ever. The rule now compares what arrives with what the cluster commits, and
waits while the backlog shrinks at half the true spare rate. An origin that lags on purpose by 0.8 s added 0.1 s.

Two more guesses failed. Treating an origin as active for longer changed nothing. The traffic samples were being dropped, because
the newest header was usually missing. After that was fixed, one case still received 1.53 times the bytes: certificates had queued
too, so the live rate seemed to jump when they caught up. A link that stays full now counts as draining for a while.

## One bound on that wait

Three special cases had accumulated: 300 ms on an unsaturated link, 100 ms after a proposal there, and an exception for backfill. One bound replaces
the first two: 100 ms plus the time for which responses have saturated the link. The nine thin-link replays keep their times exactly.

The tests also pass without the exception for backfill. It stays, on paper: after a long transfer the bound is seconds, and requests to f silent peers
would suspend the check that the origins are catching up.

**The bound alone exposed an older fault.** Two of 24 variations of one schedule took 18 s. A faulty leader ignored requests for its batches, and any
stream of small responses stretched the timeout to that of a whole window, 590 ms. It now counts only the bytes that arrived meanwhile.

| Rejoin at 2 to 32 Mbit/s, s | Before | The bound | Also the timeout, 2 and 3.2 Mbit/s only |
|---|---|---|---|
| Half-sent batches | 0.4–2.0 | 0.2–18.6 | 0.4–1.6 |
| Withheld batches and history | 0.5–2.6 | 0.5–1.6 | Not run at fixed rates |

Afterwards `link-60-mbit` took 1.7 / 1.3 / 2.0 s on the busy machine, in one run.

**Open: relays on a link that is 95% full.** The 7-replica, 10 Mbit/s replay, in which state transfer is disabled, was varied with outages of 1.6 to 2.5 s and
`DirectBytesPerSecond` of 16 to 128 KiB. Five of 20 did not end in 60 s, for example 128 KiB with 2.2 s; the others took 0.94 to 1.36 times the limit. In the one traced,
relayed batches that only queued counted as lost, and their duplicates used up the spare 5%. The same five fail with the earlier special cases, with a bound that
ignores saturation, and with no bound while the replica is behind.

## The ratio on a slow link

7 replicas on the busy machine, 5,000/s of uniform traffic, a restart after 30 s behind 10 Mbit/s. The link's own counter gave a live stream of 0.52 MB/s.

| Fetched state, MB | Limit, s | Rejoin, s | Ratio |
|---|---|---|---|
| 0.98, 1.23, 1.23 | 1.34, 1.69, 1.69 | 1.76, 2.30, 2.18 | 1.31, 1.36, 1.29 |

446c0b1, in one run between those, had not rejoined after 30 s.

## Silent peers

In the package's link model, with ten silent peers of 30:

| Change | 1 MB, adjacent peers silent | 33 s of backfill |
|---|---|---|
| Peers in order of their numbers | 403 ms | 50.2 s |
| Repeats prefer peers that have delivered; backfill remembers a demotion for a minute | 403 ms | 38.4 s |
| A stride of a third of the cluster, without that preference | 243 ms | not run alone |
| Both | 166 ms | 34.3 s |

A search over 1,084 schedules of 7 replicas found no rejoin above 1.25 s.

## Backfill on a starved machine

`cut-30m` once needed 407 s to backfill, against 87 s on 446c0b1. Side by side after a cut of 3 minutes, the two builds took 15.5 and 16.0 s. At a load average
of 200 the whole scenario took 344 s, and failed on view changes. Each response of 1 MB then took 120 ms, and the profile had no hot spot. One request is
outstanding, so backfill follows the scheduling delay. The 30 minutes were not repeated on a quiet machine.

## What it cost

- The first responses on an unmeasured link are small. Backfill at a round trip of 40 ms needs up to four more round trips to reach
  its full response size.
- A replay stores every block again, since leaving them to backfill fetched them twice. Replays are now at most 8 MiB.
