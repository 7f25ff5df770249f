# Bounds on the view timeout and the round trip

## Problem

With one correct replica down and ten liars that suspect and never vote, the view timeout doubled for as long as the
outage lasted. After six minutes it was 8 s, and ten mute leaders then cost a connected quorum 105 s. False echoes
raised a rejoiner's round trip without bound, and stored deadlines kept it after the heal: 63 s.

## Options for the timeout

| Option | Result, by arithmetic at f = 10 |
|---|---|
| Cap it at 4 s | Ten mute leaders still cost 40 s |
| Reset it when a peer returns | Liars take turns at leaving and returning, and the timeout of a slow cluster never grows |
| Grow only on late progress, not on none | Liars that every quorum needs can produce late progress |
| **Cap it, and extend only one view in f+1** | Chosen: ten mute leaders cost 5.7 s and at most 3.5 s more |

A cluster that is really slower than its timeout waits through up to f short views for the next extended one. That is
rare, because round trips and write delays are measured and lengthen every view. The distance between extended views
shares no factor with n; with f+1 itself, n = 12 would give all of them to three voters.

## Round trip

It is capped at the base timeout, and deadlines store their start and read the current value. The false-echo schedule
took 1.48 s in the simulator with this change alone, before the fetcher was replaced.

## A lane that only its origin reports

One report must oblige the leader, or one correct reporter and f liars could depose it. So an origin could hide its
batches, report them itself, and make every block wait for 30 fetches: a median of 145 ms against 11. Requiring f+1
reports is unsafe for the reason above. The leader now relays such batches and proposes them a tick later: 13.4 ms against
9.7 ms without the report, simulated.

## What the search then found

- **One past write.** A replica that was paused during a write remembered a write delay of 5 s for 20 s, and a mute leader then
  cost 7.7 to 11 s. Forgetting sooner made a needed slow disk cause view changes, because a wait was judged by a lower delay
  than the one in force while it accrued. Each tick now puts a share of itself down to the disks, and a deadline leaves out
  the shares that its wait overlapped. The memory could then shrink to 0.5 s.
- **A censor in an extended view** cost 5.1 s after an outage. The return of a voter now resets the backoff after all, but once per
  voter in ten minutes, which is too rare for liars to keep a slow cluster's timeout short.
- **Nine leaders that propose and never commit** held the recovery of a lost disk for 5.7 to 6.3 s. A leader that inherits a recovery
  now has half a timeout for it, and the same schedule takes 3.4 s. Giving every recovery that deadline would let liars, who may request
  recoveries at will, shorten the deadline of every correct leader.
