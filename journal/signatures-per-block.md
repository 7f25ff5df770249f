# Signatures and votes of one block

**Problem.** On 31 machines at 40,000 single payments a second, signature checks were 21% of a follower's 0.92 cores: 12.7% for batches and 7.3% for votes.
The aim was to halve them. **That was missed:** they fell by about a tenth. This entry says what stands in the way.

## What a follower does for one block

The signatures were counted in the simulator, under that load. The other rows are from the metrics of one real follower.

| Work | Count |
|---|---|
| PREPAREs and COMMITs verified | 42 in 2 groups, of 59 that it receives |
| Signatures of batches verified: half are the origins', half the clients' | 45.5 in 21 calls |
| The proposal and its clock readings | 1.6 |
| The leader's certificates, counters in statuses | 0. The leader omits the first, and only its owner verifies the second |
| Signed | 2 votes and 1 batch; 0.9% of the CPU time with everything else that it signs |
| Log writes | 1.5 to 2, nearly all with a sync; see [their cost](log-sync-cost.md) |
| Execution | 0.9 ms, on one thread: a block of 750 payments starts no worker |

Several leads were thus already built: only the first quorum is verified, a superseded certificate is not, and each payload is hashed once.

## Built

### The other PREPAREs are verified during the own sync

A needed voter with a slow disk completes its own tally. Its PREPARE was counted when its sync ended, the check then ran off the loop, and the next sync started without the COMMIT. Each block
thus waited for one sync more. The voter now verifies the others while its PREPARE is queued, and forms the certificate on the loop.

| `BenchmarkSlowNeededVoter`, 31 voters with 10 down, one seed: p50 / p99, ms | Before | After |
|---|---|---|
| One slow disk | 136 / 179 | 116 / 165 |
| One slow machine | 118 / 166 | 112 / 160 |
| Three slow machines | 148 / 201 | 146 / 193 |
| One that stalls | 140 / 224 | 151 / 282 |
| One that is saturated | 262 / 523 | 219 / 431 |
| Three that are saturated | 383 / 916 | 392 / 1,076 |

The last three rows vary that much by seed: four more gave a p50 of 141 to 153 ms for the stalling voter, and 187 to 241 for the saturated one. This change was not measured alone on real machines.

**Safety.** The only skipped check is that of the replica's own vote, which it has just signed with the epoch's key, and which no peer can send in its name. That vote enters the tally only after its sync,
so no certificate holds it earlier. Every other vote of a certificate has been verified once. An invalid one is removed and its signer ignored, as before, and the valid ones of its group are now not verified again.

### Small batches are checked in groups

A follower defers a batch of under 16 signatures until the deferred ones hold 16, or until a vote, a fetch or a deadline needs one. [The first attempt](one-clock.md#signatures) grouped by interval.
This one needs no timer. It applies only at distances at which votes are broadcast: on a fast network it took the simulated p50 at 400 payments a second from 5.37 to 5.55 ms.
It also needs 16 voters, because fewer origins seldom fill a group before its proposal. I added that condition after `TestBackfillNeedsFewRoundTripsOnAWideAreaNetwork`, with four voters, failed under one of 12 seeds.
The changed timing let its backfill finish in six responses, and that test waits for a seventh. It is unchanged, and can fail that way again.

| 31 machines, three followers, builds alternating | Before | After |
|---|---|---|
| All signature checks, % of the profile | 20.2, 19.9, 20.3 | 18.5, 19.7, 17.1 |
| Those that are not of votes | 12.8, 11.7, 13.4 | 11.2, 11.0, 9.6 |
| Cores of the median replica | 0.98, 0.98, 0.96 | 0.95, 0.95, 0.93 |

The second build also had the zeros ahead of the log, and the last row of the next table. On one machine, with every interval ten times as long, the checks of a block went from 18.5 tasks to 6.9.

**Safety.** No check is skipped: a verifier votes only for a verified batch. A batch that commits first is never checked, as is already so at a replica that is behind.
A failed group is checked again batch by batch. That costs at most 30 signatures more, once for each 5 s of a faulty origin's quarantine. A batch of 16 signatures or more is checked alone, so it delays no other.
A second deferred batch of one origin starts the check at once, which is charged to that origin.

## Tried and dropped

| Option | Result |
|---|---|
| Wide tables for the fixed keys, from the point addition of filippo.io/edwards25519, with one inversion for a whole group in place of decompressing each R | 15.3 to 17.3 µs a signature with 220 KB a key, and 12.4 to 15 with 655 KB, against 15 to 20 in today's groups. An addition through the public interface takes 0.15 µs, and the tables miss every cache. Without copying the entries first, it took 28 µs |
| No origin's signature is checked on a batch that came over its origin's link | Built for version 6, and not landed. It removes about 19 of the 89 signatures. In one run on one machine the checks of batches fell by only 12%. A faulty origin and a faulty leader could then commit a batch without a valid signature, so `viewsync verify` must either pass a bad signature or fail for ever |
| No signature of a COMMIT is checked, because its link authenticates it | Not built. It would save 3.6% of the CPU time and 0.6 ms. Faulty voters could then make some replicas execute a block for which nobody holds a certificate, and the others could not catch up by asking them |
| A COMMIT for every ancestor of the highest certificate | **A wrong guess.** With ten down and slow voters, 25 to 45% of the blocks get no quorum of COMMITs, because voters skip different ones. But all vote for the last block of a burst, so four seeds gained 0 to 3% |
| PREPARE and COMMIT in one sync, on a certificate that stays private until then, with the previous row | Four seeds: 117 / 166 to 112 / 145 ms beside a slow disk, and 146 / 196 to 143 / 185 beside three slow machines. Beside a saturated one the p50 rose from 187–241 to 296–405 ms |
| No state machine advances after a vote, which allows a step only once it is verified | With the groups, advancing fell from 5.3 to 3.9% of the profile. But some rules poll the clock at each event, so it changes timing, and the stored schedule `rejoin_4_mbit` then took 15.6 s. About 1% was not worth finding out whether that was chance |

`rejoin_4_mbit` exceeds 10 s under 10 of 120 seeds without any of these changes, and under 13 with the first one. That is the open bug R8. A first form of that change also verified early when the own
PREPARE was not yet queued, and failed the stored seeds of both thin-link schedules.

## What stands in the way

About 88 signatures a block remain, at 15 µs each on the development machine and 30 µs on those of the cluster. Of these, 20 are PREPAREs that a view change needs, and 23 are the clients'. The other half could
go only by the two shortcuts above, which each give up a guarantee. Cheaper checks need vector code for the curve that no maintained Go library has. What is left is fewer blocks: every count of the first table is per block.
