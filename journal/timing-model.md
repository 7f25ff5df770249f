# One timing model

## Problem

At a4ee3aa there were 17 reasons to suspect a leader and 11 adjustments of one deadline. Each had been added for one failing scenario.
Byzantine replicas could make the cluster count as busy with empty instructions, and get a new turn with every address announcement.
One congested voter cost up to 24 view changes.

The common cause: a voter blamed the leader for any batch that *it* held. It then needed a rule for each reason why the others might not hold it.

## Decisions

| Question | Options | Choice and reason |
|---|---|---|
| When does the leader's time start? | When this voter holds the batch; when a quorum does | A quorum. No leader can commit sooner, so the rules for load, grace periods and distance go |
| What does an acknowledgment name? | A position; a cumulative digest; 32 bits of each digest | Prefixes. A cumulative digest has no common base while replicas commit at different times. Gaps are zeros, so a fetch returns only what is missing |
| One deadline for every leader? | 0.4 s each; 0.75 s once and 0.3 s for each successor | The second. Ten views in 5 s leave 0.4 s each, which an established leader exceeds under load |
| Slow disks, links and absent quorums | Additions to the deadline; one clock that slows or stops | The clock |
| What sizes an origin's credit? | Time to commit; time to a quorum's acknowledgment | The second. With the first, a leader that stays just inside the score would shrink every origin's credit to nothing |
| A new epoch after a view change | A later first view; carrying the SUSPECT over | Carrying it. Replicas can hold different proofs of one epoch, so the first view must follow from its last block. It also works in version 2 |
| Live batches during a replay on a full link | Estimating their backlog; pausing them | Pausing, which deleted `drain.go` |
| Backoff beside Byzantine replicas and a slow voter | In every view; in one of f+1 | One of f+1, as before. Ten faulty leaders at eight times the limits would take 24 s |

## Review on paper

A reader who had not written the draft broke it in these ways.

| Execution | Change |
|---|---|
| A leader keeps one correct voter behind, or one runs a4ee3aa. No quorum acknowledges, and censorship never ends | Such a voter counts as acknowledging everything |
| Origins sign another lane for each voter. All acknowledge by position, and twenty fetch 105 MB from the leader | Digest prefixes; two batches for one position end the obligation |
| An origin feeds nine voters one batch every 90 ms, so they never fetch | Every voter uses the leader's rule |
| Bursts on 17% of one link raise the highest round trip, and with it the bound to 6.6 s | The mean |
| Ten flooded lanes oblige the leader to 227,000 payments a second | Lanes share one block of obligations |
| Two lost packets make a leader without a quorum hand over | That limit follows the clock's speed |
| The bound omits an extended view and a lane's further backlog | Stated as exceptions; not fixed |
| A faulty leader's 4 MiB blocks lengthen log writes, and so slow the clock | Not fixed. It needs writes above 42 ms |

## Wrong guesses

Simulated figures are p50 / p99 in ms for 16 replicas and 22 Mbit/s of skewed payload, in the third 1.5 s of load, one seed.

| Guess | Observation | Correction |
|---|---|---|
| A batch that a peer has acknowledged for 70 ms is lost | Links of 60 Mbit/s: 226 / 2,002 against 78 / 208 at a4ee3aa, and 65 MB of duplicates. The copies were queued on the sender's uplink | Wait longer unless f+1 hold it: 71 / 184 |
| Repeated requests are harmless | Links of 45 Mbit/s: 72 MB of duplicates, 237 / 723 | Serve each batch once per timeout: 4 to 13 MB, and 137 / 353 to 305 / 1,622 over later builds. a4ee3aa has 819 / 2,005 and five view changes |
| A voter can report a late batch after one round trip | 31 machines: p50 103 against 87 ms, probably because correct lanes were awaited | At least 50 ms, and a first wait of 2 s instead of 10. The longer lag gave 85 against 81 |
| Pausing pushes helps any replica that is behind | At 60 Mbit/s each transfer ended as far behind as it had taken, and the next began | Only a replay pauses |
| The whole instance can inherit one age across an epoch | Seed 3428: a new batch of another lane got that age, and a correct leader was suspected | Each lane inherits its own |
| Origins need not share failed relays | The test for it failed, and [near-liars.md](near-liars.md) had measured 347 against 153 ms | Kept, as reports in the same table |
| A first block may hold batches | A test of the extension lost its premise, and a hidden batch could delay the start of a view | It holds none |
| A lane's fetch can keep its next round's time, and one batch whose arrival ends the doubling | Seed 3855: a round during an outage delayed the next by 1.3 s. Seeds 21643 and 30396: an origin sent only that batch, so the leader asked nobody else and was replaced | Both follow from the current timeout and each claim's own age |
| The current joint candidate identifies the enacted changes | A rotation was reported as failed if a further change was decided after replicas had signed | Changes are recognized by their effect |
| A gateway may index incoming payments once its replica holds the first and last block | 31 machines: members on 60 to 120 Mbit/s fell behind again after a transfer, as their gateways read the blocks between | The index follows the statement index |
| A transfer may begin unpaced | p99 during a replay from slow uplinks was 86 to 122 ms against 72, over six seeds. Quartering instead of halving gave 87 to 122 | Starting at 16 MiB/s gave 68 to 71; 24 MiB/s is used |

The search also found that retransmitted proposals alone fill a link of 1 Mbit/s, for a commit gap of 45 s; spacing them by the round trip gave 3.4 s.

## Open faults

| Case | Observation | Cause |
|---|---|---|
| 16 simulated replicas, five crashed; a needed voter has 16 Mbit/s for a load of 19 | Eight view changes in 28 s. Once it leads, about 30 of 400 requests a second commit, and responses to lane requests fill its link | Statuses pass the queue of batches, so the push timeout is too short, and ten peers send the same batches. The estimator needs the delay of payloads |
| Byzantine origins omit at most f voters (measured at aa76ba4) | 305 / 562 ms at 31 replicas | Their lanes never draw f+1 reports |
| Byzantine replicas answer statuses but do not vote, and a needed voter is 380 ms away | View changes for up to 40 s, with waits under 2 s; a4ee3aa had none | No estimate at the quorum rank shows that voter |
| 80 pending announcements | 3.2 million approvals in 7 simulated seconds | Each is resent with every status |

## Size

| | a4ee3aa | Now |
|---|---|---|
| Reasons to suspect | 17 | 7 names. `handover` has six conditions and `unresponsive` four |
| Adjustments of the deadline | 11 | 4: the clock's speed and stops, the restart after a stop, the judged moment, the extension |
| Definitions of load | 8 | 1, which no deadline reads |
| Round-trip estimates | 10 | 3, plus the pings of placement and the probes of the uplink's pacer |
| "Avoid until" fields | 14 | 6: two uses of `Backoff`, two of the quarantine, the fetch scheduler's demotion and the certificate relays' |
| Paths of a batch | 8 | 5: direct, relayed, again on a new connection, fetched by lane, fetched by digest |
| Reports of a missing batch | 5 | 3: `LateBatch`, `MissedBatch` and `FailedRelays` |
| Named constants in the six packages, counted with `go/ast` | 133 | 122 |
| Lines of the six packages | 6,257 | 5,720 |

The pacer adds 17 constants outside those packages. The fetch scheduler, leader placement and the lanes' receive budgets are unchanged.
