# Independent check of the promises

The project's checker was written beside the code, so it may share its mistakes. This check was made by
someone who wrote none of the code, with a separate recorder and checker in Python that use only the
binary, its HTTP API and its documents. They are not in this repository.

## The promises and their checks

| Promise | Source | Check |
|---|---|---|
| A saved payment is never lost or moved | Promise 1 | Every answer equals the final export in content, outcome and position |
| Correct replicas agree | Promise 2 | Equal hashes per sequence in polled statuses; equal exports on all replicas |
| Views come only from certificates | Promise 3 | Not visible to a client; left to the simulator and the liar scenarios |
| Rejoin within 10 s | Promise 4 | Active, voting, in the highest view, past all that was saved 250 ms earlier |
| No commit without a quorum | Promise 5 | No call that starts while f+1 replicas are paused gets a new outcome |
| An ID settles once, also with a lost or old outbox or two gateways | Promise 6, api.md | No ID twice in the export; no payment that nobody sent |
| A retry gets the same outcome; other content gets `duplicate_id` | api.md | All answers for one ID are compared; every answered ID is sent again at the end |
| Batches and files execute in order, and `submit` resumes | api.md | Positions ascend; each file is submitted twice |
| Balances are linearizable | api.md | The value at the stated position; positions respect real time |
| `not_found` means not executed | api.md | Against earlier answers and the export |
| Streams have no gap and resume | api.md | Readers resume as documented, and must see the export once, in order |
| Receipts verify offline | api.md | A second Ed25519 verifier, and `receipt verify` |
| Reasons come in order; money is conserved | ledger.md | A sequential ledger replays the export |
| `verify` passes; only documented status codes; no process exits by itself | history.md, api.md | Directly |
| Keys stay in their directory; nothing is overwritten; errors name their cause | deployment.md | By hand |
| Safe rolling restart; lost or restored disk; archive, prune and restore; more than f disks lost | runbook.md, history.md | By hand |
| Bad input sends nothing; CSV output is no formula | files.md, api.md | By hand, a sample |

Not checked here: lying replicas, partitions, power loss (`kill -9` keeps unsynced writes), 31 replicas,
the speed and memory targets, rate and size limits, the Go client on its own, gateway TLS, systemd and alerts.

## Method

Clusters of 4 and 7 replicas take a checkpoint every 200 blocks, so that rejoins use snapshots. Four
members run 24 payers, 8 readers, 3 streams and one `submit` loop over 8 accounts of 50.00, with payments
of up to 30.00. Three calls in ten repeat an ID, and two in five have a timeout of 2 or 30 ms. Two members
run a separate gateway, and one of them runs a second.

For 80 s, f replicas and one gateway at a time are killed, stopped, paused, wiped or given an old store or
outbox. Between those, every process is killed, with or without f wiped stores, or f+1 replicas are paused.
From seed 3 on, 45% of restarts are killed again within 350 ms.

The checker can fail. It detects 22 of 22 edits to a passing record, at least one for each check. Against a
build that does not reconcile an old outbox, it reports 9,095 payments that executed twice.

## Results

| Seed | Ordered payments, 4 / 7 replicas | Slowest rejoin, 4 / 7 | Violations |
|---|---|---|---|
| 1 (45 s, before the fix) | 39,096 / 40,847 | 0.27 / 2.1 s | 1,261 / 1,551 repeated stream events |
| 2 | 60,623 / 65,375 | 0.34 / 1.5 s | None |
| 3 | 61,921 / 62,044 | 0.28 / 1.2 s | None |
| 4 | 63,218 / 60,313 | 0.35 / 1.3 s | None |
| 5 (commit 5bb011b, on 4 shared cores) | 44,248 / 40,823 | 0.87 / 2.1 s | None |

The figures for 7 are upper bounds: each poll waits 1 s for the other paused replica.

**One wrong answer.** A stream that was resumed inside block S began with `progress` and `next_sequence` S.
A reader that lost its connection again and resumed there, as documented, got the start of S twice, and
could have credited a customer twice. That event is no longer sent. A `next_index` field was rejected,
because a reader that ignored it would keep the bug.

The walk through the documents found smaller faults, all corrected:

- A survivor of more than f lost disks could export only while running. `export --offline` audits and exports a stopped one.
- The runbook's restart loop used `--margin 2`, which never ends with fewer than 10 replicas.
- Without a quorum, a new gateway blamed its outbox. With pruned history, it did not mention the archive.
- `replica` before `setup join` said only that a file was missing.
- `history_complete` can be true before the scrub has reached old damage, which history.md did not say.

Reading the gateway, session, execution and query code found no execution that pays twice or loses a
payment. The gateway writes nothing before it sends, unlike the first design. That is safe, because a fence
and the history decide what executed. The cost is in api.md: a restart drops pending payments, whose callers
got no outcome. Fencing at the first call is safe too, because `not_found` and signing both wait for it.

## Review of changes to fault tests

| Change | Verdict |
|---|---|
| `disk-bit-flips`: 20 s wait | Accepted. No promise gives a time to find latent damage, and every block must still be repaired. It has more faults than before, and with the wait it still exposed a real bug |
| Chunk file bound, moved to its own test | Accepted. It is tighter (60 KiB, from 64) but no longer covers random write errors. There, 10 seeds peaked at 60, 64 and 80 KiB after 15, 150 and 600 crashes, so space does not leak with each crash. The new bound, applied there, fails 2 of 150 seeds by 100 bytes: its allowance for fragmentation is an estimate |
| `DefersCheckpoint` in the history checker | As strict. The leader chooses the field; the hash still covers it and every derived field, and a unit test bounds deferral |
| Set-up of `TestSecondRequestOfABlockIsNotForgotten` | As strict. It still fails if the cursor moves past the shared block |
| Fixed seeds cut from 186 to 103 | Weaker, for speed. The dropped seeds pass, and are restored |
| Trace reproducibility: 20 seeds, from 30 | Accepted; it tests the simulator |
| No frozen timers or final voting proof for a replica with an old disk | Accepted: it is one of the f faults until it recovers. It must still converge and vote, and every safety check applies. The timer rule is wider than needed, since it also skips a detected old disk that has not recovered yet |
| Split tests resend the client's unsaved requests | Accepted. The limit is unchanged, but only real-process scenarios now include the client's own failover in it |
| Lane fairness asserts the share, in place of a sustained backlog | Accepted: it measures the property directly and still requires stable leaders |
| Follower liars start at the heal, not 500 ms before | Accepted: 10 liars and 2 cut-off replicas were more than f |
| Leader liars start after the rejoin, not before | Weaker: rejoining beside these liars is no longer covered |
| Ten slow leaders: slowest payment within 10 s, in place of p99 within 1 s | A looser target; 1 s remains for one slow leader. It now also requires that each is replaced |
| `swap-laggards` without its own target; long splits at full load; counts written as f; voting proofs by commit | As strict or stricter |

## Second check, after the last fixes

A second reviewer who wrote none of the code ran the same recorder and checker once on commit 5bb011b, as seed 5
above. All 20 checks passed on both clusters, and the checker again detected 22 of 22 edits. The checks by
hand were not repeated.

The README's six promises are the brief's five and its rule against settling twice. The record checks all but
promise 3. Beside the list above, it does not cover:

- The brief's three failures. It has no sync storm and no partition, and it would see a rejoiner that stays one
  sequence behind only if that left the final exports unequal or the replica behind for 10 s.
- Anything in the fault model's tables of liars, budgets and misbehaving clients.
- Outages of minutes, and the rejoin targets of 1 to 3 s. It asserts only 10 s.
- Damaged disks, so not the last storage fix. That has a unit test.

### Changes to fault tests

The scenarios were read, not run.

| Change | Verdict |
|---|---|
| a5580c9: split tests resend unsaved requests to the leader | Slightly weaker. The 1.5 s limit and the frozen timers remain, but the test now does the client's failover for it. All four split tests pass on 5bb011b with the change reverted, and it has since been reverted |
| 4560d79: heal, then activate the lying followers | Accepted. The old order left 19 correct voters, for which `max_view_changes = 0` is no promise. The rejoin is still timed beside active liars, and no limit changed |
| eae35d9: cut off replicas 1 and 2, liars 4 to 13 | As strict. It adds one installed view, and each `min_view_changes` rose by one |
| eae35d9: lying leaders are activated after the rejoin | Weaker, as found before. `scenarios/liars-lead-during-rejoin.toml` has since restored that case |
| ef3ab99, eae35d9: ten slow leaders | The latency target is looser: 10 s for the slowest request, from a p99 of 1 s, which the measured 7.0 s suggests ten leaders miss. Targets are only reported. The assertion is stricter: 12 view changes, from 1. One slow leader keeps the 1 s |
| eae35d9: the never-read client resubmits, on 1,000 streams | As strict. The rate is still 2,000 subscriptions a second, and the replica must still close the connection, 10 times or more |
| 1ef4ba4: replies matched by digest | Accepted. Each of the 20 replies must still report the same execution. A reply with a wrong digest is now skipped, not judged; the checker still finds a second execution in the logs |
| eae35d9, 4560d79: the batch flood counts throttled reads, not received batches | Accepted, since throttling lowers the received rate. It now proves that the budget acts, but no longer the flood's rate per liar. The limits on view changes and memory are unchanged |
| `TestEmptyDiskFetchesBalancesButNotAccountIDs` | A new test that replaces none; 5410cc2 only shortens a selector. It passes, and with the fix reverted it fails: 451,957 bytes against a limit of 370,000 |

### Documents against the code

The last ten commits to the mempool, view synchronization, state transfer and storage were compared with
protocol.md, fault-model.md and configuration.md. Corrected: the throttling rule's new condition, the bound on
the allowance for a surge, what busy means and what it adds to a censor's delay, the leader's 3 lane weights, and
the backfill rate's effect on serving.

**Open, from reading and not reproduced.** Since 3f65f9a the throttling rule needs long waits that ended in
f+1 lanes within a quarter of a timeout. A leader that commits 31 lanes in turn, each every 500 ms, ends about 8
in 125 ms and stays inside the overdue deadline of 625 ms, so it keeps its view. That costs latency, never
safety. The fault model now lists it as not promised.

## Repeated on 062e3f3

The same recorder, seed 6: all 20 checks pass with 4 and with 7 replicas, and the slowest rejoins were 0.33 and 1.73 s.
The script as a whole exited 1, because its third cluster, which only tests the checker on edited records, chose ports
that were in use and never started.
