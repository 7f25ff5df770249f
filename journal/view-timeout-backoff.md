# View timeouts that follow failed views alone

## Problem

Byzantine voters can claim fast disks and withhold their votes. Every commit then needs the slowest correct voter, whom the quorum
rank does not show. With log writes of 3 s, a correct leader needs a timeout of about 64 s, which is seven doublings
([R3](bugs/r3-stalled-voter.md)).

In v0.4.0, failed views gave three doublings, and the other four followed the slowest delay that any one follower claimed. A claimed
recovery suspended them. Both claims could be false. An accomplice gave a faulty leader 39 s ([R12](bugs/r12-wait-after-outage.md)), and feigned
recoveries cost f+1 views each ([R681](bugs/r681-feigned-recoveries.md)). Three earlier fixes had each added a rule about when to believe a claim.

## Options

| Option | Result |
|---|---|
| At most three doublings | Tried for R12: all five tests of a hidden slow voter fail |
| Seven doublings of every limit | Not built. By arithmetic, any mute leader gets 26 s and any censor 39 s after an outage of a minute, where v0.4.0 needed an accomplice. Two tests of the 4.83 s bound would fail |
| End a long view once a quorum says that it has voted | Rejected on paper. The Byzantine voters say so too, and complete that quorum without the slow voter |
| Reset the backoff when a voter reconnects | Rejected on paper. It is R681 with another signal |
| The chosen rule for all seven doublings, and a second backoff for waits on the leader | Not built. It would spare the 2.1 s after an outage. But voters that answer each step just in time could confine the second backoff's evidence to extended views, so a stable view would take 3 (f+1)² views |
| **Apply the last four doublings only while the voter's own statement lacks a quorum** | Chosen |

The fact that v0.4.0 inferred from claims is whether a quorum has voted. Only signed votes prove that, and only the leader received them. In a view with more than
three doublings, votes and claims now go to every voter, followers relay stalled proposals, and a follower with a quorum of claims sends the leader a draft of the NEW-VIEW.
[The timing page](../docs/internals/timing.md#backoff) has the rules. The voted `base_timeout` scales the maximum, so no parameter was added.

The draft is needed for liveness. A Byzantine voter can send its claim to the followers and not to the leader. They would then stop waiting for the slow voter, while the correct leader still had to.
It is safe because the leader verifies it as any follower verifies a NEW-VIEW, and starts a view at most once.

## Results

Simulated, one seed each.

| Case | v0.4.0 | Now |
|---|---|---|
| Lost votes, then a censor whose accomplice claims a stalled disk (R12) | 38.9 s after three minutes of loss | 3.0 s after five doublings |
| First stable view beside a hidden voter and four feigned recoveries (R681; bound 41) | 45 | 20 |
| First request beside a hidden voter with writes of 1.1 s | 11.7 s | 6.9 s |
| Seven doublings, a restarted voter, and a leader that withholds its NEW-VIEW | Not run | 2.2 s |
| The same with withheld certificates, or proposals to only f+1 voters | Not run | 0.8 s |
| 31 voters, ten mute leaders from a view with six doublings, after an absence | Not run | 3.6 s |
| The same with ten censors, from a view with three doublings | Not run | 5.9 s |
| A censor after an absence of 3 s, the worst of 3,177 searched schedules of four replicas | 0.5 s | 3.9 s |

Seeds 1 to 10,000, from the heal until every replica votes and every request is saved:

| | p50 | p99 | Maximum | Seeds with a view change |
|---|---|---|---|---|
| Before | 220 ms | 3.45 s | 13.2 s | 8,632 |
| After | 224 ms | 3.38 s | 14.5 s | 8,601 |

Protocol version 5 came between the two runs, so equal seeds are different executions. Seven seeds of the second run failed on a false alarm of an unrelated check of the log.

**What got worse.** v0.4.0 suspended the extension when an absent voter returned, once for each voter. Now a faulty leader keeps its extended view after any outage.
That adds up to 2.1 s, and up to 38 s if it can make correct voters disagree about a block; see [the argument](inherent-timing-bounds.md#after-failed-views). v0.4.0 had the same
two figures, but only after a second absence or an outage that no status showed. A view with more than three doublings also broadcasts votes until the backoff has decayed, for up to 160 s.

One value that a single follower can raise remains: its distance, which the score leaves out. It postpones no deadline, so it is in no bound.

## Wrong guesses

| Guess | Observation | Correction |
|---|---|---|
| Only voters with over three doublings need to broadcast | On paper: the voter whose absence caused the failed views has counted none, and every correct quorum needs its votes | Any voter broadcasts once an extendable view outlasts the ordinary deadline |
| A follower's draft can reuse the leader's code unchanged | A withheld NEW-VIEW still cost over 4.83 s, because a follower did not count its own claim | Every voter keeps its own claim |
| The leader may keep a stale proposal for its whole grace period, as before | On paper: a restarted voter refuses that block, and the others would wait 38 s for its vote | The leader hands over after 8 s, which covers two of the slowest writes |
| Dropping the Byzantine voters' votes keeps a simulated outage going | Two tests never reached their premise. Those voters now receive the others' votes, add their own, and serve the certificate | The tests drop their certificates too |

## Mixed clusters

No encoding changed. v0.4.0 counts broadcast votes, takes relayed proposals, and ignores claims for a view that it does not lead. It would quarantine the sender of a draft, so
a follower sends one only to a leader that has broadcast its own claim, which v0.4.0 never does. Both releases extend the same views.

The scenario `mixed-releases-hidden-slow-voter` ran once on seven real processes, with syncs of 0.9 s at a voter of v0.4.0. It ended in view 9, and no request waited for over 20.1 s. A variant with that voter upgraded
ended in view 3. Both passed the checks of the history.

## Timers and the number of voters

The default status interval was 2 ms for each voter, and the timeout five times that. Behind f faulty leaders, the wait thus grew with n²: 9.0 s at 64 voters and 21.6 s at 100.
Both defaults are now constant up to 100 voters, which gives 7.4 s and 11.2 s in the simulator. At 100 voters a replica sends twice as many statuses, 990 a second.

Above 100 voters the defaults still grow, by 2 ms and 10 ms a voter. By arithmetic, the leader of 301 voters sends 12 MB of NEW-VIEWs and receives 9 MB of claims, which alone nearly fills
the 200 ms for its first proposal at 1 Gbit/s. An existing cluster keeps its parameters until it votes for others.

## Size

| | v0.4.0 | Now |
|---|---|---|
| Rules of the backoff | 13 | 6, and 3 for routing statements |
| Of those, rules that read a peer's claim | 8 | 0 |
| Fields of the backoff's state | 8, of which 3 for each member | 3 |
| Numeric constants of `pacemaker` | 12 | 12: `peakTimeouts` went, and a second limit on doublings came |
| Reasons to suspect | 7 | 7 |

The eight deleted rules were: doublings up to the slowest claimed delay; a memory of its peak; the exception for the leader's own claim; the suspension at a recovery; the cut to three
doublings at a recovery; one such effect for each voter; its renewal by short waits; and its renewal by some stable views. The five that stay are the doubling, its maximum, the halving, the spacing of
extended views and the later handover for a stale proposal. The code did not shrink, because `consensus` gained about as many lines for the routing as the claims took.
