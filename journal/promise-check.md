# Independent check of the promises

The project's checker was written beside the code, so it may share its mistakes. Each release is therefore also checked
by a recorder and a checker in Python, written without a part in that code. They use the binaries, the HTTP interfaces
and the documents, and are not in this repository. The [first release's check](first-release-promise-check.md) used other ones.

## The promises and their checks

| Promise | Source | Check |
|---|---|---|
| A saved payment is never lost or moved; none is reported that was not made | Promise 1, targets | Every answer, lookup and `submit` row equals the final export in content, outcome, position and time |
| Correct replicas agree | Promise 2 | Equal hashes per sequence in statuses polled about every 80 ms; no status regresses; all exports are equal and pass `verify` |
| No view and no commit without a quorum | Promises 3 and 5 | No view rises from 1 s after the loss; nothing first sent during it is answered before the heal |
| Rejoin within 10 s | Promise 4 | Active, voting, in the highest epoch and view, past all that was saved 250 ms earlier; and a new request is saved. Every member pays again within 10 s of the last fault |
| An ID or UETR executes once, across retries, two gateways, lost outboxes, rotations and expiry | Promise 6, api.md, membership.md | None twice in the export; answered payments are sent again for 4 s at the end; at most one answer lacks `repeated` |
| 503, `duplicate_id`, `expired_date` and `not_found` mean what they say | api.md | Nothing executes that got only refusals; other content exists; the day has left the window; only a later call makes the payment |
| Batches and files execute in order; balances are linearizable | api.md | Positions ascend and respect real time; each balance is that of its position |
| Outcomes are right; only funding changes the sum; returns stay within the original | ledger.md, clearing.md | A sequential ledger replays the export |
| A funding settles once, also across a change of settlement agent | clearing.md | The new agent repeats the old one's IDs; none settles twice, and every answer equals the export |
| A removed member learns no later payment | fault-model.md | Its replica keeps running, and holds no block after its last epoch |
| Streams have no gap and resume | api.md | Nine readers change gateways every few seconds, and must see the export once, in order |
| Receipts and day reports verify offline, in any epoch | receipts.md | A verifier written from that page follows the epoch proofs and decodes the signed payment |
| Statements and day reports match history | statements.md, clearing.md | Every entry and both balances; each day has one boundary |
| Only documented status codes; no process exits by itself; logs hold no account or panic | api.md, monitoring.md | Directly |

## Method

Seven replicas run on virtual machines of 1 or 2 cores, 20 ms apart, and the recorder on an eighth. Every member has a second gateway on
another machine, and each call picks one. About 900 new payments a second move among 70,000 accounts, half of them among 21 that often lack
funds. Three rows in ten repeat an ID or UETR, a fifth of those with other content. A quarter of the calls time out within 120 ms.

| Profile | Faults |
|---|---|
| Crash | Two replicas are paused, wiped, given an old disk, cut off one way, or cut off for three epochs. A 2-3-2 split; three paused; all killed, with two wiped. Every second gateway loses its outbox or gets an old one while keys rotate; gateways pause in turn. In the last runs, an eighth voter joins and leaves while a replica is cut off |
| Liars | Two liars are given all 39 behaviors, four at a time, while leaders restart, keys rotate, and a correct replica and an outbox fail |
| Power | Two machines lose power, then all seven, which drops unsynced writes. A member rotates its keys every 12 s. Not a trial cluster |

In the first two, a business day lasts 15 s and the duplicate window three days. One member's second gateway never gets its third key.

**Each of the 38 checks can fail.** 39 corruptions of a passing record were all detected, each by the intended check. An earlier build
that does not download the payments that its outbox lacks failed ten checks, with 56,145 second executions.

## Results on e5c8e2b

One run per row, with a new seed. The machines' speeds vary by up to a factor of 2. **No check failed.**

| Profile | Cores | Links | Seconds | Payments executed | Epoch changes | Rejoins timed; slowest | Also |
|---|---|---|---|---|---|---|---|
| Crash | 1 | One at 20 Mbit/s, one with 1% loss | 203 | 171,253 | 16 | 33; 1.23 s | 250,861 outcomes, 805 receipts and day reports, 164 statements |
| Power | 1 | One at 20 Mbit/s | 185 | 136,679 | 13 | 9; 1.34 s | 292,435 outcomes |
| Liars | 2 | One at 20 Mbit/s, one with 1% loss | 191 | 165,363 | 10 | 31; 5.0 s | Liars led 12 views; 36 behaviors acted |

Executed payments include rejected ones; 112,000 to 117,000 settled in each run. `false-relay`, `half-send-batches` and `slow-leader` never acted.

**Two rejoins beside liars missed the target of 3 s,** at 4.5 and 5.0 s. For 4 s of each, another correct replica was down or cut off,
which with two liars is more than f faults. The other 29 took less than 1 s.

Runs on one overloaded machine, on commits of the hour before, broke no safety check. Two passed, and these did not:

| Run | Failure |
|---|---|
| Crash, 4 replicas | The cluster halted: at that size the schedule has more than f faults |
| Crash | One member paid nothing for 10.05 s. Votes failed, because the script approved them too early |
| Liars | A rejoin took 15.0 s, one member paid nothing for 15.6 s, and a vote failed. Writes to memory took up to 2 s. With CPU priority, the last four of its ten phases passed; the slowest rejoin took 0.57 s |

## Results on fbb9699

One run per row on 2 cores, with 35 of the checks. **No check failed.**

| Profile | Links | Seconds | Payments executed | Epoch changes | Rejoins timed; slowest | Also |
|---|---|---|---|---|---|---|
| Crash | One at 20 Mbit/s, one with 1% loss | 203 | 154,597 | 16 | 34; 0.98 s | 282,227 outcomes, 945 receipts and day reports, 180 statements |
| Power | One at 20 Mbit/s | 185 | 176,651 | 12 | 9; 0.90 s | 381,337 outcomes |
| Liars | One at 20 Mbit/s, one with 1% loss | 191 | 129,425 | 10 | 31; 7.5 s | Liars led 10 views; 36 behaviors acted |
| Liars | | 191 | 128,459 | 10 | 32; 5.1 s | 12 views; 36 behaviors |
| Liars | One at 20 Mbit/s | 191 | 131,471 | 10 | 30; 5.0 s | 14 views; 37 behaviors, and all 39 over the three runs |

Six runs on separate machines and two on one machine, on earlier commits, broke no promise either. The slowest rejoin took 1.43 s.

## Findings on fbb9699

- **Beside liars, rejoins missed the target of 3 s in all three runs.** The 7.5 s was a replica behind 20 Mbit/s, paused for 4 s while both liars
  flooded batches. It installed two snapshots, because it fell behind again during the first. Two more, of 4.7 and 5.1 s, were restarts beside
  `flood-incarnations`, but another correct replica was down for 4 s of that time, which is more than f faults. The rest were not diagnosed.
- **A gateway that is cut off answered 202** for a payment that another gateway had reported 4 s earlier. A caller only waits or
  retries, so nothing is lost. api.md now says so, and the check allows it for 1 s, or within 15 s of a cut or pause of that machine.
- **A lost outbox is slow to rebuild here.** Members with about 20,000 payments, spread over thousands of blocks, and no complete
  standby paid again after 5 to 8.7 s. That is about 3,000 payments a second, against the 150,000 of the rebuild benchmark. Not diagnosed.
- A gateway that restarted with a retired key exited with a message that says so. The checker reported it; it is intended.
- **The first four runs with liars had none.** `viewsync-chaos replica --behavior NAME` stays honest until its directory has the file
  `liar-activated-NAME`, which only the scenario runner writes. Counting the behaviors that acted showed it.
- The checker first required file order of rows that a concurrent call also sent, and measured expiry from an ID's first use
  instead of its date. Neither is promised.

## Limits of the check

- Seven replicas and a light load, with outages of seconds. The 31 replicas and 40,000 payments a second rest on the project's own checker.
- Promise 3 is checked only by its effects. The liars are the project's own.
- The history comes from the product's `export`, so a fault that changed every answer and export alike would show only against what was sent and the sequential ledger.
- The Go clients, pruning, archives, the upgrade from version 1, tokens, account statuses and the ISO formats were not checked.

## Changes to fault tests since 446c0b1

The tests, the simulator, the liars, the scenario runner and the checker were compared function by function, leaving out
lines that differ only in names. No released scenario file changed. The 14 tests that came with the reported bugs were compared
with their landed forms: 10 have the same schedule and assertion, and the other 4 are below. Changes not listed are ports or added cases.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| 3fb0775: the copied archive, on real processes | Inapplicable: its fixture is gone | **Weaker**, since two replicas kept the genuine file online. Restored: the forged file is first the only source |
| 5dc9f2a: the false receipt | The same | Stricter: three forgeries, two formats, and streams too |
| 95fc78b: an epoch change raises the search's bound on the commit gap | Yes, for an epoch that begins inside the gap | **Weaker**, since a rotation anywhere in the schedule raised it. Restored: only those inside the gap count |
| dd563a8: the time checker counts a liar's claimed write delay | Yes, while a quorum needs that liar | **Weaker**, since any claim raised 10 s to 70 s for the whole run. A new script holds the 10 s when no quorum needs the liar, and fails if voters take the highest claim. Random runs keep the looser bound |
| a088ac4, 868dfb7, bebe8f9: wide-area backfill | No: it now spends up to 4 more round trips to measure the link | **Weaker**, with no limit on the total. That is restored as 4 plus the old 3 for each 8 MiB; 16 MiB take 7 or 8. The 4 remain a cost |
| 96d8e92: the new handshake | Inapplicable: keys are checked above TLS | **Weaker**: the wrong-key cases were dropped, and "logged once" became "logged". Both restored; the dialer's cases fail without its check |
| f72df9d: `TestSeedsThatOnceFailed` draws other schedules | Inapplicable: any protocol change does that | **Weaker, and not restored.** Of the first million seeds' bugs, [simulator-findings.md](simulator-findings.md) names a script only for the safety bug |
| f72df9d, 8c126a3: no bare quorum of stale replicas while a change is pending or votes run | Inapplicable: the quorum is then undefined | Accepted. Those runs still end with a bare quorum that must save a request, but after recovery |
| 1cb06d1: retired members count in the previous committee's quorum | Yes: it panicked | As strict |
| e740597, a9ce8ad: each disk loss waits until the status allows it | Yes: four disks lost faster than the backfill rate leave no copy | Accepted, on four seeds. The promise now depends on operators obeying `--can-replace-disk` |
| 961e835: two schedules wait for a lower view timeout | Inapplicable: 8 and 16 s exceed the cap | As strict; the limits are the same |
| a088ac4: a long replay stores every block | Inapplicable: nothing is skipped | Stricter |
| 0eb5cdf, 4971ee8: two replay tests drop checkpoint votes | Inapplicable: a transfer would bypass the replay | As strict |
| be0d8d6: three headroom tests deleted | Inapplicable: the rule is gone | Accepted. Rejoin at the peak is a target, which `rejoin-at-400000` measures |
| 2ee922b: the slow leader sends a view's first proposal at once | Inapplicable: it would be deposed before it was slow | As strict; `mute-leader` covers the first proposal |
| 78275d5, fb24770: liars bypass relays; relayed batches count as missed bytes | Inapplicable | As strict: a correct relay would undo the lie |
| d4407f4: the faulty server is the only source, for 1.2 s from 0.5 | Yes: some draws never asked it | Accepted; the time is no deadline |
| 1dbd094: scripts use the real session, and two requests may share a block | Inapplicable | As strict: their indexes must ascend |
| 8d94587, 075e907: gateway tests start from a paying gateway; an idle one may read | Inapplicable: a claim precedes payments | As strict, and at most one answer may lack `repeated`. A cursor beyond the head was a bug |
| 30ea443: Pebble's damage tests replaced | Inapplicable | Accepted: both formats have a damage test |
| 5dc9f2a: bit flips in an archive of one block, from three; 16 unused bytes of format 1 exempt; a prune stops at a bad file | Inapplicable | Accepted: every block read is now compared in full, and the bad file's blocks must stay |
| fada03d: after a handover, a foreign debtor may have any result | Yes: the payer may own it | Accepted; the checker's ledger still decides each result |
| 46d073f, 66588aa, 152aed6, b7d434c, 42e813b, 81299a6, c7be212: workloads, columns, a pinned hash, fixtures | Inapplicable | As strict |
| dad1aee: time without a voting quorum is no commit gap; `erase_disk` deletes `epochs.bin` | The first contradicted the definition | Accepted; stricter |
| eae35d9, 1ed4d12: unread replies on 1,000 streams; no minimum rate unless one is set | Yes | Accepted. eae35d9's scenario changes are among the earlier findings |
| 2ffc294: a rejoin is timed from the end of the state's load | Yes: the simulated load could use the whole deadline | Accepted: 250 ms, from a random 0 to 500 ms |
| 284c9c7: liars use lower incarnations | Inapplicable: the old ones exceed the new limit on a step | As strict: they would be dropped before the rule under test |
| c66339f: a replaced key's counter must be invalid | Yes: it trusted a retired key | Stricter; another member's counter must still be valid |
| a06494a: a call to a halted cluster waits 2 s, from 100 ms | Yes: it raced the opening of the outbox | As strict; it asserts the message, not a time. With the message for a missing quorum altered, it fails |
| a113a7f: f+1 replicas must report an application's failure, from replica 0; each request has its own 60 s | Yes: a snapshot can skip the faulty block | As strict. The 60 s only end a hang |
| 199d4c9: the proof of a bare quorum repeats if the voters change during it | Yes: it had stopped a voter that the new epoch needs | As strict: the new epoch's bare quorum has the same timeouts |
| 44437f5: the time checker also accepts a timeout that has just been reset | Yes: it read the timeout after the voter's decision | Accepted: the exception lasts two write delays and a tick |
| 5a1348d, 58790a4: a test's name; the fetch flood asks for full responses | Yes: the responses were empty | The same seeds; stricter |
| e79613a: the search's bound on the commit gap at f = 10 is 8.2 s + 47 R, from 7.6 s, and up to 2 s more after an outage; a lost disk gets 0.5 s more | Partly: the sum had no round trips and no correct leader | **Weaker.** The added terms are those of [timing.md](../docs/internals/timing.md#bounds), but 0.5 s of the gap and the lost disk's 0.5 s pay for the grace periods of 7c10dbd, so the worst case itself got longer |
| 82156e9, 5f8fb5d: the gap of one block is made by one raw request, with a base timeout of 2 s | Yes: one request could make several blocks | Accepted. It no longer sees a needless view change at the default timeout, which the scenario `one-behind` still forbids |
| ce80e36, 9915b0a: lost connections are chosen by address; an uncapped link carries 30 MB | Yes: it assumed the order of handshakes; a scheduling delay looked like a cap | As strict: the same assertions and rate |
| cae0af5: a misbehaving client's first round may end after the scenario | Yes | Accepted: a conclusive round is still required |
| 1ad59f4: CI runs tests and scenarios on tmpfs | Inapplicable: no assertion changed | Accepted, with less coverage: in CI only the installation check and its demos sync to a real disk |
| adc5fb7: the statement index's damage test, in the new format | Inapplicable | Stricter: 30 bit flips, from 12, and a diverged copy |
| 5be0b05: the forgery checker and four liars work on signed runs | Inapplicable | Stricter: the forger also splices into a genuine run, and the checker computes the statement itself |
| 16ed041: up to four rounds of a misbehaving client may end after the scenario | Yes: its first target may be unavailable | Accepted: a tolerated misbehavior in any round still fails |
| f5150ec, 020c47b, 9a6dc65: the status test waits for a leader; a test of ports runs alone; a relay's cut is immediate | Yes, races of the tests | As strict; the cut is stricter |
| cff29c2: a day's flows may have expired | Yes: 35 days of 1 s can pass in a slow run | Accepted: only beyond the retention, and their digest is still compared |
| e62086c: a scripted leader also ignores reports of late batches; a relay gets no batch after its first miss | Inapplicable: the message is new | As strict, and the second now asserts its rule directly |
| 0b8d00d, 0fe62c9: provoked timeouts of 4 s and 1 s, from 1 s and 50 ms | Yes: they expired before the gateway had accepted the request | As strict: the replies are withheld for any timeout |
| 388bb52: transport tests allow a silent peer 3 s more | Yes: a pause of the test process replaced connections | Accepted: they bound no detection time. Only the scenarios now cover reconnection at a small cluster's own allowance |
| 8e5dccd: the client tests' hang timeout is 3 minutes, from 30 s | Yes: one test needs up to 30 s under the race detector | As strict: it was no limit on a recovery |
| The test of retired keys waits for its gateway; that of an unwritable outbox restarts a standby that took over early | Yes: both assumed these states | As strict: both steps precede the fault or the assertion |
| 2ee4075: the simulator broadcasts only to active members | Yes: the server does the same | As strict |
| 66c86fa: a test of light batches is deleted with its rule, which 53bead1 had added | Inapplicable | Accepted |
| 3c469bf, 5f2113d, 020ce59, fef345c, a1e3630, 18e52ef: funding IDs, a fingerprint, sparse copies, scripted clients and servers | Inapplicable | As strict; 3c469bf and a1e3630 are stricter |

## The check after a4ee3aa

A new recorder and checker, again outside the repository, covered what the earlier ones had not: returns, gateway checkpoints, copies of an
outbox, pruning and archives. Real processes ran on one shared machine, on tmpfs, with two gateways for each member and about 250 new
payments and returns a second. A business day lasted 12 s and the window two days. Three rows in ten were resends, IDs and UETRs collided
across members and kinds, and half of the calls timed out within 80 ms. At the end, every row was sent again.

The 15 kinds of fault were: a kill, a pause, a cut, a split, killing everything, an empty disk, an old disk, and `archive` with `prune` at every
replica. The other seven hit both gateways of a member: outboxes lost with a checkpoint, without one, with a bit flipped in every extent, or
with the store emptied during the restore; and outboxes replaced by a stale copy, a copy of a running gateway, or a damaged copy.

| Promise | Check |
|---|---|
| Nothing saved is lost or moved | Every outcome and lookup equals the export; a 404 never follows the outcome of an undated payment |
| Replicas agree, also after pruning | All exports are equal, and every replica passes `verify` |
| Nothing settles twice | Each request has a unique reference, which executes once. An ID or UETR recurs only after a dated use has expired |
| A resend gets its first outcome | Or `unknown` with `expired_date`, if it has a date. At most one answer lacks `repeated` |
| A refusal has no effect | Nothing executes that got only 503 or 409; `duplicate_id` needs other content |
| A return pays the named payer, within the original | Its accounts are those of a payment that matches every field. `unknown_original` needs an expired original |
| Outcomes and balances are right | A sequential ledger gives the same, and the exported balances |
| Streams and statements are complete | Incoming pages from either gateway equal the export, as do the entries of each statement |
| No commit without a quorum; payments resume within 10 s | Directly, after each fault |

| Build | Replicas | Faults | Executed; of those, returns | Outcomes compared | Slowest recovery | Failed checks |
|---|---|---|---|---|---|---|
| af4f0d7, before the timing model | 4 | 22 | 31,478; 4,533 | 47,984 | 4.9 s | None |
| 48636c8 | 7 | 39 | 63,196; 7,474 | 89,298 | 7.9 s | None |
| 27c714a with both fixes below | 4 | 33 | 37,727; 5,137 | 54,849 | 2.9 s | None |

Four corruptions of a record were each detected by at least two checks. The checker itself was wrong twice: it took the export's `expired_date` rows for
executions, and compared a return with a later payment that had reused the UETR. It had no Byzantine replica, power loss, epoch change or S3 store.

### Findings

- **A rebuild marked healthy archives unreadable.** A read of a block in which the member had executed nothing was an error, and any error
  counted as damage. All seven replicas reported `archive_incomplete` for 5 to 9 s, and the rebuild waited as long. Fixed in b5dcf4f; the third run had no such report.
- **An epoch change still gave replaced leaders a second turn (C1).** The pacemaker read its previous view from a vote record that had been reset.
  The ready test passed with a gap of 6.86 s, because its limit was the previous release's 8.3 s. Fixed in 724a1e7: 3.67 s, against a limit of 4.83 s.
- **`ci-upgrade` failed its first run,** with 2 state transfers where it expects 3, and no other violation. A replica caught up by replay after its cut.
  Four further runs had 3 to 5. Replay is legal below 8 MiB, so each cut now misses more; the scenario no longer covers that race.
- Each status is followed by an approval of every pending change. With 80 announcements, those were 3.2 million of the 3.4 million lines of a trace of 7 s. Not fixed.
- Reading the code of checkpoints, restores, returns and pruning found no way to settle twice or to lose a block.

### Findings A and B

Every test that was added for them passed on this code. That they fail on a4ee3aa was not checked again.

| Rows | State |
|---|---|
| A1, A3, A6, A15 | Fixed, with at least two tests each, and confirmed with new inputs on real processes |
| A2 | The same, under load. An undated return that version 2 has forgotten can still settle again, as the changelog says |
| A4, A5, A8 to A10, A12 to A14, A16, B1 to B6 | Fixed, with at least two tests each. The benchmarks of B1 to B3 were not repeated |
| A7 | Fixed and confirmed; one test with two inputs |
| A11 | The answer and the changelog say what is known; one test, through HTTP and the Go client. The UETR can still pay again |
| A17 | Fixed. The zone rule has three tests. Day 65535 has one, and the same loop in the incoming index has none |

The gateways' model test also passed 12 new seeds, and `demo` passed with four replicas. The standard load and the soak were not run.

### Changes to fault tests from a4ee3aa to c2be3b8

The tests that came with the findings, and their scenario, have the same schedules and assertions or stricter ones. Changes not listed are ports or added cases.

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| Two tests of growing timeouts delayed acknowledgments, which are no longer sent | Inapplicable | **Weaker.** Restored: they delay inventories |
| Scripted leaders of four tests ignored overdue reports but not inventories; three allowed a gap of over 8 s | Inapplicable | **Weaker.** Restored, with the documented 4.83 s |
| Loss must be remembered for a third of its memory, from half | Inapplicable: the memory is another | Restored to half |
| Three rebuild tests defer the incoming index | Only the one that forbids reading whole blocks | **Weaker** in two, which pass with the default. Restored |
| The distant voter that every quorum needs no longer votes 240 ms late | No: it now fails with 116 SUSPECTs | **Weaker, and not restored.** A new test has that delay, and allows view changes for 40 s and waits of 2 s. The product got worse here |
| A distant voter must fetch a batch within 150 ms; now no request may wait 1 s | No: it now fails | **Weaker, and not restored,** although it bounds the effect under load |
| A wait of one timeout before an old request is retried | Inapplicable: without it, one more block commits | Accepted: the assertions are the same |
| The outage lasts until the timeout is 4 s, from 8 s | Inapplicable: 4 s is the cap | As strict |
| The leader that inflates hedge delays sends its batches 60 ms late, from 20 | Inapplicable: at 20 ms the set-up never ends | As strict |
| Tests of grace periods, the distant voter's deadline, lane overflow, fetch reports, resends and the transport's budget are deleted or replaced | Inapplicable: the rules are gone | Accepted: the judge, the quorum clock, availability and the shares have their own |
| The false voter forges inventories; `liars-one-censor` counts `suspect_deadline` | Inapplicable | As strict; the counter is less specific |
| Simulated frontends queue requests instead of refusing them | Inapplicable: origins now have credit | Accepted |
| The search has fixed bounds | Yes: its test compared a formula with its copy | Stricter for a rejoin, 3 s, and an admitted payment, 5 s. **Weaker** for the commit gap, 30 s from about 9; a payment's wait also restarts whenever a replica's health changes |
| A resent return after the window is `repeated`, from `unknown`; refused links are "unknown", from "halted" | Yes: A2 and A9 | Stricter |
| The statement index's damage test is seeded and random | Inapplicable: a new format | Accepted: it compares entries with history, not whole statements |
| Scenarios vote for version 4; fixtures list ignored columns and trust format 1; rotations pay for each signature | Inapplicable | As strict |
