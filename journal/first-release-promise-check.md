# Independent check of the first release

The project's checker was written beside the code, so it may share its mistakes. This check was written
without a part in that code: a recorder and a checker in Python, and a load generator on the public Go client.
They use the binaries, the HTTP interfaces and the documents, and are not in this repository.

## The promises and their checks

| Promise | Source | Check |
|---|---|---|
| A saved payment is never lost or moved | Promise 1 | Every answer of a gateway or the Go client equals the final export in content, outcome and position |
| Correct replicas agree | Promise 2 | Equal hashes per sequence in statuses polled every 50 to 100 ms; no status regresses; equal exports |
| Views come only from certificates | Promise 3 | No view rises from 1 s after the loss of a quorum, even beside f liars that forge certificates. A sync storm causes no view change and no transfer |
| Rejoin within 10 s | Promise 4 | Active, voting, in the highest view, past all that was committed 250 ms earlier; a new payment is saved. Also when idle and one payment (1 to 5 blocks) behind, and that replica must then complete a quorum |
| No commit without a quorum | Promise 5 | A payment first sent without a quorum is not answered, and no replica commits its block, until the heal |
| An ID settles once, also with a lost or old outbox or two gateways | Promise 6, api.md | No ID twice in the export; no payment that nobody sent |
| A refused payment never executes | api.md, client.md | No payment that got only 503 or `ErrRefused` is in the export |
| A retry gets the same outcome; other content gets `duplicate_id` | api.md | All answers for one ID are compared; every answered ID is sent again at the end |
| Sessions, batches and files execute in order; a session retries without limit | client.md, api.md | Positions ascend; a session executes a prefix of its requests; none is unanswered at the end |
| Balances are linearizable; `not_found` means not executed | api.md | The value at the stated position; all positions respect real time |
| Streams have no gap and resume | api.md | Readers resume as documented, and must see the export once, in order |
| Receipts verify offline | api.md | A second Ed25519 verifier, and `receipt verify` |
| Reasons come in order; money is conserved | ledger.md | A sequential ledger replays the export |
| History is backfilled and passes the audit | history.md | `history_complete`, then `export --offline` on every correct replica |
| Evidence accuses only liars; logs hold no account or token; only documented status codes; no process exits by itself | monitoring.md, api.md | Directly |

## Method

Each run has its own network namespace. Every member reaches every replica at an address of its own, and
nftables drops packets by direction. About half of the partitions cut the members' clients too.

Four members run 20 payers, 8 readers, streams and a `submit` loop through their gateways, over 8 accounts
that often lack funds. Three calls in ten repeat an ID, and two in five time out within 30 ms. One member runs
two gateways. Beside them, all members send open-loop, Zipf-skewed load through the Go client.

| Profile | Replicas | Go client load | Faults |
|---|---|---|---|
| Crash | 4, 7 | 1,000/s | f replicas and a gateway are killed, stopped, paused, wiped or given an old disk or outbox; 45% of restarts are killed again. All are killed, with or without f wiped; f+1 are paused |
| Partition | 7 | 2,000/s | 2-3-2 for 3 and 12 s, and after a cut; a minority misses up to five leader restarts; one-way cuts; random links |
| Liars | 7 | 2,000/s | Two liars run all 30 behaviors, as leaders where that matters, while a correct replica rejoins |
| Overload | 4 | 250,000/s | Splits, kills and pauses; sessions are closed and fenced in flight; a gateway is filled past its limit |
| Replay | 7 | 8,000/s | All are killed just after a minority has replayed; a bare quorum with that minority restarts, or f others are wiped |
| Standard load | 31 | 40,000/s, 3 million accounts | Ten, with the leader, are killed, cut off across leader changes, wiped or paused; a 10-12-9 split; all are killed; ten lie |

**Each of the 31 checks can fail.** 48 corruptions of passing records, at least one for each check, were all
detected. Three builds with a planted bug were caught too:

| Planted bug | Violations |
|---|---|
| A quorum of f+1 | 15,110 commits without a quorum |
| The client accepts one reply | 916 answers that the export contradicts |
| A closing session calls its last signed request refused | 10 refused requests executed |

**What the first version of this check missed.** It had no partition, liar, Go client or run above 7 replicas.
Its runs drew no 503, so it never tested a refusal. It sampled statuses only during rejoins, timed those in the
recorder with an error of 1 s, and made as few as 7 observations without a quorum. Its ports could collide.

## Results on 88f4e95

One run of each profile with a new seed, on one 32-core machine. The small clusters had 4 cores, some shared by
two runs. **No check failed.**

| Profile | Seconds of load | Ordered payments | Rejoins timed; slowest | Also |
|---|---|---|---|---|
| Crash, 4 replicas | 54 | 65,004 | 46; 0.70 s | 9 snapshot transfers |
| Crash, 7 replicas | 59 | 66,575 | 83; 0.64 s | 13 snapshot transfers |
| Partition | 77 | 132,769 | 84; 0.45 s | Up to 7 views missed |
| Liars | 86 | 201,576 | 82; 0.38 s | Every behavior acted |
| Overload | 23 | 1,411,576 | 26; 0.74 s | 478,018 refused by the client and 20,000 by a gateway; none executed |
| Replay | 53 | 316,619 | 107; 1.53 s | 5,639 blocks replayed without storing |
| Standard load | 42 | 1,713,487 | 197; 1.49 s | At most 331 MB a replica |
| The same faults at 10,000/s, one payment per signature | 40 | 418,563 | 197; 1.29 s | At most 308 MB a replica |

The slowest rejoin leaves out the first start of the cluster, which took up to 3.3 s.

Thirty runs on earlier commits violated no promise either. Five of them failed through the recorder's own faults:
in four a listed behavior never acted, and in one it deleted the outbox of a running gateway. Its schedules were corrected.

## A loss that only reading found

A long replay skips storing blocks, and an argument about the proposal window said that a correct replica had
committed them. The window starts at a view's anchor, so the argument fails for a chain that is prepared over many
views without a commit. A simulator script built such a chain, and one lost disk of four then removed 20 blocks from
every history. No run on real processes came near that schedule.

A replica now takes no checkpoint above a skipped block that it lacks; see [rejoin-cost.md](rejoin-cost.md). The new
argument was checked for restarts and snapshot installs. `TestSkippedBlocksSurviveTheLossOfOneDisk` passes, and fails
without the rule.

**Open, from reading.** a4aefd8 added a field to `Status` and kept wire version 1, because no version has been released.
Builds from before and after it report the same wire format and must not be mixed.

## Limits of the check

- No power loss or damaged disk: `kill -9` keeps unsynced writes.
- Outages last seconds, not minutes, on one machine, without network delay. Nothing ran above 31 replicas.
- Promise 3 is checked by its effects; no NEW-VIEW is parsed. The splits left replicas in two views, never three.
- The liars are the project's own, and their logs are not checked. No client misbehaves.
- The history comes from the product's `export`, so a fault that changed every answer and export alike would
  show only against what was sent and the sequential ledger.
- Replicas refused few requests themselves; nearly all refusals came from the client and the gateway.
- It asserts 10 s, not the targets for speed and memory. Archives, pruning, file formats, gateway TLS, systemd and
  alerts were not checked on this commit.

## Changes to fault tests, f327b27 to 88f4e95

Every change to an existing test, the simulator, the liars, the scenario runner and the checker was read. No scenario
file changed. Those not listed are renames, shared helpers or added cases.

| Change | Verdict |
|---|---|
| Slow origins must be left within 6 s, from 1 and 3 s | Weaker; 3e07d36 restored the limits |
| A sixth, milder fault in `TestRandomFaultsKeepOrderAndExecuteOnce` | Weaker, since it changed all 200 schedules. Those are restored, and 200 more seeds have the new fault |
| `TestOriginFailures`: 20 and 60 ms, from 30 and 280 | Stricter |
| The session model no longer counts a copy's receiver as the origin | Accepted: the earlier assertions also passed without this change |
| 4e78bb6: the stability check starts after the last slowed task | Accepted. Its length and assertion are the same, and it starts later only while a fault still acts |
| bc3b820: the split tests' last request follows those in flight | As strict. The deadline is the same, and the test no longer moves a waiting client to the leader |
| Admission beside a rejoiner falls gradually | Accepted. It follows the documented rule, keeps the floor of one half and adds a flapping peer |

## Earlier findings

The first version ran six seeds on 4 and 7 replicas, and also followed the documents step by step.

**One wrong answer.** A stream that was resumed inside block S began with `progress` and `next_sequence` S.
A reader that lost its connection again and resumed there, as documented, got the start of S twice, and
could have credited a customer twice: 1,261 and 1,551 repeated events. That event is no longer sent. A
`next_index` field was rejected, because a reader that ignored it would keep the bug.

The walk found smaller faults, all corrected:

- A survivor of more than f lost disks could export only while running. `export --offline` audits and exports a stopped one.
- The runbook's restart loop used `--margin 2`, which never ends with fewer than 10 replicas.
- Without a quorum, a new gateway blamed its outbox. With pruned history, it did not mention the archive.
- `replica` before `setup join` said only that a file was missing.
- `history_complete` can be true before the scrub has reached old damage, which history.md did not say.

Reading the throttling rule showed that a leader that commits 31 lanes in turn, each every 500 ms, keeps its
view. That costs latency, never safety, and the fault model lists it as not promised.

The gateway writes nothing before it sends, unlike the first design. That is safe, because a fence and the
history decide what executed. Against a build that does not reconcile an old outbox, the check reported 9,095
payments that executed twice.

| Earlier change to a fault test | Verdict |
|---|---|
| Fixed seeds cut from 186 to 103 | Weaker; restored |
| Leader liars start after the rejoin | Weaker; `liars-lead-during-rejoin` restores the case |
| Split tests resend unsaved requests to the leader | Weaker, since the test did the client's failover; reverted |
| Ten slow leaders: slowest payment within 10 s, in place of p99 within 1 s | A looser target, with a stricter assertion: 12 view changes, from 1. One slow leader keeps the 1 s |
| `disk-bit-flips` waits 20 s | Accepted: no promise gives a time to find latent damage, and every block must still be repaired |
| Chunk file bound, moved to its own test | Accepted: 60 KiB, from 64, but without random write errors. With them, 10 seeds peaked at 60, 64 and 80 KiB after 15, 150 and 600 crashes |
| No frozen timers or final voting proof for a replica with an old disk | Accepted: it is one of the f faults until it recovers, and must still converge and vote |
| Follower liars start at the heal | Accepted: 10 liars and 2 cut-off replicas were more than f |
| Replies matched by digest | Accepted: the checker still finds a second execution in the logs |
| The batch flood counts throttled reads | Accepted: it proves that the budget acts, though no longer the flood's rate |
| Trace reproducibility on 20 seeds, from 30; lane fairness asserts the share | Accepted |
