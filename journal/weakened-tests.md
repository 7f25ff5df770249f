# Weakened and intermittent fault tests

An independent review, by a model that had written none of the changes, went through the fault tests that had been loosened up to 7ebecb2. All runs were on three busy cores.
The tests of a distant voter, of a rejoiner's headroom and of rolling disk losses were reviewed with their bugs, R11, R9 and L12.

| Test and change | Verdict |
|---|---|
| The search's commit gap: 30 s, from about 9 (f521d74) | Restored; passes |
| The search's p99: not under most floods (a36b013) | The old control was wrong. All floods are compared again; passes |
| `ci-upgrade`: longer cuts (508be0d, 984ba32) | Restored as `upgrade-short-cuts`, outside CI; passes |
| The time checker: 70 s, from 10 (dd563a8) | Restored wherever no quorum needs a liar; passes |
| `TestSeedsFromScatteredRanges` (f72df9d) | Cannot be restored; replaced by scripts |
| `gap_test.go`: a timeout of 2 s (82156e9, 5f8fb5d) | Restored as a second test; passes |
| `mesh_test.go`: 3 s more (388bb52) | Restored in the tests of silence; passes |
| `distance_test.go`: four more round trips (a088ac4) | Restored; **fails**: [R90](bugs/r90-backfill-probes.md) |
| `liars-one-censor`: another counter (13dcc73) | As strict |
| `liars-ten-slow-leaders`: 10 s, from a p99 of 1 s | The old target was wrong. The new one is now the promised 4.83 s |
| `disk-bit-flips`: a wait of 20 s | The old test was wrong; as strict |
| The read-day flood: not under the race detector (0c8b30e) | It was wrong there; as strict in the ordinary run |
| The soak (ef714db, 81a452e) | Restored. A short run had no violation, but **failed three trends** |
| The fetch tests' link: 20 simulated minutes, from 1, and a model of connections (f58940a) | The minute is restored for all but the test of thin links, and exceeding it now fails. The model applies only to tests that ask for it |
| CI on tmpfs (1ad59f4) | Kept; **less coverage** |

Three later changes loosened tests too. A model that wrote none of the restorations confirmed each. It noted that the test of late peers ends at its first failing seed:

| Test and change | Verdict |
|---|---|
| The late peers: one of 24 seeds may pass (437beb1c) | Restored; **fails**: [R1302](bugs/r1302-late-peers-of-untracked-state.md) |
| The unit of `BenchmarkCostPerWeight` (39077a2a) | Restored; **fails** for five loads: [R1301](bugs/r1301-expensive-loads.md) |
| The participant's follower: a shorter page (b208cb86) | Restored; passes, since the reader no longer confirms an empty page from a replica that is behind the previous one |

## The search

`commit-gap-ratio` is the old formula, term for term, for schedules without special links, which are all that the old search could draw. The highest ratio was 0.8 in 2,523 schedules of
4 replicas, and 0.56 in 622 of 7, with outages and rules. The 30 s remain for the other links. Failing schedules are now in `search/testdata`, as expected failures while their bugs are open.

With the old control, in which a flooder only withholds its votes, run 38 exceeded the bound on the p99, and the worst ratio was 2.17. In its trace the flood's votes are invalid, two replicas quarantine the
sender, and batches that it should relay are fetched late. Against a control that is silent towards the same two, the ratio is 1.02. So that was the cost of silence, which any faulty
replica can cause. That control is now used only if a quarantine happened; other floods are compared with no fault at all, which is stricter than before. The highest ratio was 1.19 in 528
schedules of 4 replicas, and 1.11 in 166 of 7. Phases below 1 s stay excluded: with a few blocks, their p99 is the luck of one block.

## Upgrades

The scenario as it was before both commits passed once from a4ee3aa and once from 7ebecb2. It was wrong only in requiring three state transfers where a replay may correctly win.
`upgrade-short-cuts` omits that, and the two scenarios of CI keep it. It is not in CI, for time. There `TestRejoinerReplaysBlocksAcrossAVersionChange` forces a replay from versions 2 and 3, within one build.

## The time checker

It had become weaker than recorded: it multiplied the voter's own view timeout, which grows with claimed write delays as well. It now follows which statuses each voter receives. While a
quorum of correct voters has been heard without a break, neither a liar's claim nor the view timeout counts, and the bound is 10 s plus 20 times the correct replicas' write delay, or 240 round trips if those are long.
Otherwise the longer bound stays, as docs/protocol.md allows: a voter cannot tell a needed liar from a needed slow disk. 3,907 seeds with liars pass.

## Scattered seeds

A seed draws another schedule after any change to the messages, so the test could not replay its failures even before f72df9d. The seeds still run, as samples. Bugs 1 to 10 of
[simulator-findings.md](simulator-findings.md) and the safety bug of the first million seeds got scripts. Its diagnosed liveness bugs have them in `liveness_regression_test.go`.
The code of those fixes has been replaced since, so each script was seen to fail with the old behavior put into today's code.

| Seeds | Test | Old behavior |
|---|---|---|
| 115542, 351641, 714460 | `TestLeaderWithAFullLaneKeepsTheBatchThatFillsItsGap` | A full lane evicts the new batch |
| 90384, 224464, 428 | `TestBatchesOfManyBlocksAreFetchedFromTheLeaderThatAloneHoldsThem` | One job for each block, which prefers the leader only at first |
| 522668 | `TestExtendedViewDoesNotProlongTheWaitForABatchInTransit` | The wait grows with the view timeout |
| Eight others | `TestLeaderIsNotSuspectedAfterItsLatenessHasEnded` | Lateness counts for 2 T after its end |
| 287299, 884680 | `TestLostRequestToTheLeaderThatAloneHoldsABatchIsRepeatedSoon` | No early repeat |
| 277424, 298, 6999 | `TestRepeatsToASilentLeaderDoNotKeepAFetchFromTheOtherPeers` | A repeat restarts the rotation |
| 41582 | `TestRememberedSlowWriteDoesNotProlongTheWaitForABatchInTransit` | A slow write selects the wait for loaded links |

Seeds 198969, 5750 and 620870 were never diagnosed, and have no script.

## Real time in small tests

The old gap test was wrong to expect one block at the default timeout, where an empty block may precede the request. With 2 s it lost the check that no view changes at the default.
`TestGapIsRepairedWithoutAViewChangeAtTheDefaultTimeout` has that check, and allows the empty block.

The transport may lose a frame when it replaces the connection of a starved peer, so tests of delivery rightly keep the larger allowance. The two tests of silent loss use
their own cluster's again. They passed 100 times under the race detector, in five processes at once.

A second review, by a model that wrote neither, checked two later changes.

- `gap_test.go` (b448c38) is stricter: the test of exactly one block kept its timeout and both assertions, and the test at the default timeout is additional.
- `retention/service_test.go` (b53847c) was wrong to expect that an undeclared gap is abandoned, which was [L11](bugs/l11-abandoned-backfill.md). Declaring the gap, however, dropped the only check that a
  limited log stays within its size beside a gap that never closes. That is now a third case, which passes.

A further independent check found the fetch tests' limit (9a7274a) stricter than in 7ebecb2: the same minute, whose end now fails the test. No size, rate, delay or assertion changed, and these tests have no seed.
The test of thin links may run for twice its link's time, but still fails above 1.25 times that.

## Scenarios

`suspect_deadline` still tells censorship from other faults of a leader. In `liars-one-censor` with 7 replicas and a twentieth of the load it counted 3. With a slow or a mute leader in
place of the censor it counted 0, and the scenario failed.

A p99 of 1 s with ten slow leaders in a row needs each to be replaced in about 100 ms, one status interval, in which no correct leader is safe either. The old scenario required one
view change and the new one twelve; a target is only reported. Simulated with 31 replicas, the longest wait is 3.07 s. `liars-ten-censors` got the same 4.83 s.

`disk-bit-flips` ended 3 s after a restart, before a scrub at 16 MiB/s could have read the log. The wait precedes only the final check, which still requires every block to be repaired, and
which exposed a defect after the change. There are also more flips, and each start must reach `history_complete`. This verdict is from reading.

## A flood that was too weak

`clients-flood` requires a refusal. On 32 quiet cores the cluster ordered the whole flood of a million instructions a second, so it failed three of three runs, with v0.4.0 too. Each flooder now also sends 128 requests at once every 2 s,
which exceed the lane and the member's queue together. The steady flood and every limit are unchanged. With four replicas and a twentieth of the load, the refusals rose from 0 to 367.

## The soak

Gateways no longer cap their statement index, so its expiry by age is checked. Archive files are again deleted during a backfill: `offline_through`, which is read at the start, is set one round ahead.

One run of 18 minutes had 20,000 payments/s, 100,000 accounts, 12 rounds and, so that files were deleted at that rate, `keep_gib = 0.25`. All 21.6 million payments matched, with no violation. Gateway disks
were flat from the fifth tenth, and backfills finished although files were deleted during them. The verdict was **FAIL**, for three measures whose baseline, the first tenth, ended before the log had reached its limit:

| Measure | Tenth 1 | Tenth 3 | Tenth 10 |
|---|---|---|---|
| Replica's disk, MB | 141 | 210 | 241 |
| Replica's memory, MB | 133 | 176 | 186 |
| Backfill, s | 4.5 | 10 | 11.9 |

Throughput also fell below the load for up to a minute at a time, with a p99 of up to 14 s. Three cores for eleven servers are the likely cause, which was not traced. So this run checks the restored
parts, and says nothing about trends; that takes the default hour.

## tmpfs

No assertion changed, and disk faults and power losses are injected above the file system. A disk that stalls for over 10 s under all replicas at once is no fault that a 10 s bound can survive.
What CI lacks is real sync latency under load, outside the installation check. The scenarios and the soak have it when they run on a disk.

## Intermittent tests

`TestStatusShowsTheRateAndTheTimeLeft` failed at 4 of 40 seeds, and was right: the status showed the last sample of the fetch rate, which is noisy. f58940a made it a mean. Seeds 0 to 199 now pass;
with only that change undone, 56 of them fail.

`TestReadDayRequestsOfOneMemberDoNotStallTheOthers` bounds real time, and its four replicas share one process that needs about 1.5 s of CPU. The latency follows the CPU share, in the control too:

| Beside it, on three cores | Runs | Slowest payment: control, flood |
|---|---|---|
| Other work | 4 | 0.07 s, 0.26 s |
| Seven copies of itself | 24 | 0.44 s, 1.2 s |
| Its process is stopped for 0.1 to 0.7 s at a time | 15 | 0.67 s, 1.2 s |
| 60 busy loops | 4 | 0.98 s, 1.5 s |
| 180 busy loops | 1, and a control | **2.3 s, 4.8 s** |
| The race detector | 1 | 0.32 s, **3.2 s** |

A wrong guess was that a view change under starvation strands a request until a retry: many of these runs changed views, with no such step in the latency. Nor did 36 runs beside the tests of
`internal/server` fail, where it was first seen; the logs of those first failures were not available. The test is unchanged, and needs about a tenth of a core.

## The schedule `p99_slow_uplink` under protocol version 6

The stored schedule failed, with a ratio of 2.18, as soon as new clusters began with version 6. That changes every digest, and no rule of ordering. Of 60 consecutive seeds, 27 show the open bug R15
under v0.5.0 and 26 under version 6, so the schedule had passed only by its seed. It now names version 5, which also limits the version that its replicas activate, and repeats the trace of v0.5.0. An independent check found that the limit was missing at first, so that the run moved to version 6 by itself.
Another found that this seed skips the comparison of the p99 in both releases, because its control is too slow, so its pass is no evidence about R15. `p99_slow_uplink_second_seed` stays the expected failure of R15, under version 6.

## Changes from v0.4.0 to v0.5.0

A model that wrote none of these changes reviewed those that had no independent check. A verdict is from reading unless it names a run.

| Change | Verdict |
|---|---|
| The split in three views: frozen timers in its set-up (15477a77) | The old test was wrong: in 20 of 200 runs with seven replicas, a view timed out and two groups ended in view 6. But those splits were no longer tested. Restored as `TestSplitAcrossLeaderChangesWithRunningTimersConverges`; those 200 runs and 24 with 31 replicas converge in 1.5 s |
| Precise block time is off in the simulator (d196974e, R2055) | Weaker. With it forced on, all 388 tests of the simulator and the search pass, and the distant voter votes in 68 to 89 of 100 samples at 2% loss. The five failures did not recur at e9ed53c2 either, where the tests of random seeds and two large sizes were skipped. `TestLinkFaultsWithPreciseTime` and the distant voter's test keep the mode covered |
| The retries of a batch: test deleted (a30b5035) | Weaker; it had since been restored with its bound |
| The in-memory fences: 35 tests deleted or renamed (f861cc85) | Most tested deleted mechanisms, or have a successor under another name. The late forwarded call is now `TestLateCopyFromAStoppedStandbyDoesNotExecuteAfterNotFound`, and the model lost the exemption whose test was deleted. **H180 had no test of its case;** restored through the API, and passes |
| The expected failure of W2001 became a passing test (7440a9f0) | Weaker; `TestDatedIDDoesNotPayAgainAfterTheWindow` has restored it |
| The client record: a `future_date` and a status change fence for one window (47735b5a) | **Weaker,** with the system. Restored as two expected failures of [W3017](bugs/w3017-conditions-of-the-promises.md) |
| The client record: `invalid_amount` of v0.4.0, and W61 (fb2d06cf, 2bc4ac3e) | As strict. Both apply only before the upgrade's end, and the first still needs a requested cancellation |
| The client record: `reservation_limit` (58142a68) | The old check was wrong, but the new one accepts a refusal below the limit, and no test had that limit. `TestParticipantIsRefusedOnlyAbove256Reservations` now has; passes |
| The stored schedules (93f6c466, 8eea99b9, 9678b278) | `rejoin_4_mbit` now must pass under twelve seeds. `rejoin_2_mbit` and `p99_slow_uplink` are no evidence, since other seeds fail; their bugs keep expected failures with the original bounds |
| The headroom for a rejoin (6563c7de to 65d9553d) | Weaker. The test now outlasts the reserves, and a voter at half speed is an expected failure of R2049 |
| The lowest admission (18baad50) | Stricter: the system must carry more |
| The onset of loss: a later rise of the rate (55e47b6f) | The test is unchanged. At one failure in 300 seeds, over a quarter of all changes to the timing will fail its 100 |
| Five loads fail above 23 (55e47b6f) | Stricter: they had no bound but the expected failure at 10, which stays |
| `liars-flood-at-peak`: 700,000 a second, from 1,000,000 (f648e442) | Kept, and not run. Both exceed the peak of at most 535,000 on one machine. It is a measurement, and no evidence for its 40% |
| `ci-lossy-link` (f68e392b) | New, so nothing got weaker. With one cell and a lag of 2 s, it is no evidence about R601 |
| The upgrade scenarios start from v0.4.0 (8687abec) | As strict: the steps are the same, and a test requires that older releases are refused |
| W19 and H120 (0bd3d79c) | The remainder has since got an expected failure, with a lead of 20 hours |
| The participants' scenario (966eb8e0, 0d663708) | As strict by default: each stream is still checked, and the phases are shorter only if payments are over 4 s apart |
| The test of `--peer` (29a9eff8) | As strict: without the occupied port, the replica no longer needs the flag |

## Changes after v0.5.0

The same review read every removed or changed line in existing tests and scenarios, up to 5fefabac. Those not listed follow a changed interface or rule, or are stricter.

| Change | Verdict |
|---|---|
| The expected failure of H2040 overwrote the file of `TestOnlySurplusConnectionsUseTheRateLimitOfHandshakes` (784deb89) | **Lost by accident.** Restored; passes |
| A cancellation after the window was not checked under version 6 (5f0d19cd) | Weaker. It must now repeat `cancelled`; passes |
| Moves of long transfers: 6 of 32 seeds, from 3 of 16, after a failure (62d80128) | It needs the same share, but tolerates more chance at rates above 20%. The fix of R1302 has since raised the rate to five in six, by its author's count |
| `TestRepairThatFillsTheLinkBecomesRare`: the queue lasts until the repair stops (aad2091e) | The old form fails, because a queue of one tick no longer counts as congestion. It was wrong to let a full link drain while the repair went on. The bound is unchanged |
| The backfill at a distance (529bd6fa) | Stricter: the bounds from before R90 |
| The late peers: an outage of 2 s comes first, and ends the test (df5ca875) | As strict, with the new test of at least ten seeds at 300 ms |
| Absent voters as reports of a late batch (9ff25406) | The rule changed on purpose. The three old cases remain, with six reports in place of one |
| The tokens' load accepts unknown outcomes (0fb72c07) | As strict: one for each sender, and it now compares IDs in place of counts |
| The loop's meter counts deferred charges; the sealer's test of polling is deleted | Both follow their mechanisms. New tests bound the deferral and the age of the owners |
| The expected failures of W4 and W251 (56649d94) | Each moved to the gateway, where its fix is |
| The mixed encodings of W251 are now saved under version 1 (48216228) | The old case, in which a later gateway saves the ID, had no test. Restored; passes. What remains of [W251](bugs/w251-misread-id-with-character-references.md) has no expected failure |
| The slow voter's cases with deadlines are deleted (6857a9e6, 5fefabac) | They tested a rule that was undone. The case that no longer holds is an expected failure of R2049, with a bound of 1 s |
| A leaked client key: the owner connects with the gateway key (4f7bb5e0) | As strict: the old case stays an expected failure of X3108 |
| A successor's dated payment no longer bypasses an offline block (929cd820) | The old test required what could pay twice. The wait is now asserted |

A second review checked the changes of 11acc463 by disabling the rules that these tests cover, and read those of 634300a3.

| Change | Verdict |
|---|---|
| `TestLeaderGainsNoLongTimeoutByAStaleProposal` and `TestCorrectLeaderOfAnExtendedViewAbandonsAStaleProposal` have two cases (11acc463) | As strict. The old case is unchanged, but no longer reaches the rule on stale proposals. The new one fails in both tests without that rule. Neither form needs the leader's own handover |
| `TestLeaderHandsOverOnceARestartedVoterWouldRefuseItsProposal` was left unchanged (11acc463) | **Weaker.** Its proposal is 7.5 s old, which a restarted voter now accepts, so it passed without the handover. Restored by a case at 9.5 s, which fails without it |
| The client record has four clients for rare cases (634300a3) | As strict for the promises: the other clients and the checks are unchanged, and there are more cases. The check that a promise has a case is weaker for those four, because that case may follow the last fault. It still fails if no such case can occur |

A third review, by a model that wrote none of these changes, checked the later ones. "Fails without" means a run with that rule disabled.

| Change | Verdict |
|---|---|
| The starting gateway's test refuses the queries for revocations (9c60ec2c) | **Weaker.** The wait for that query then hid the wait for the paying gateway: without the second, the old test failed 5 of 5 runs and the new one passed. Restored by withholding the record from the start, which fails 5 of 5 too |
| `TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown`: 48 chunks in its expected failure, from 36 (3d764190) | **Weaker,** since a fix of the original case would have gone unnoticed. Restored; all of 24 seeds exceed the bound, with 10.4 to 14.6 s |
| The same test: a model of stripes (3d764190) | Its size and bound are unchanged, and 24 seeds take 5.9 to 9.3 s. But the model divides each response ideally and runs none of the transport's code, so the pass is no evidence for the fix of R692. The scenario and the transport's tests are |
| Moves of long transfers: 3 of 16 seeds again (46b7b214) | As strict as before 62d80128, but lax: 75 of 96 seeds move. It now needs 16 of 32 |
| The distance after an outage (46b7b214) | Stricter: the old case remains, with two more. It fails without the fix |
| The backfill tests (529bd6fa, c8f6d021) | Stricter. The check of 8 MiB in three responses is gone, but the whole backfill may take 6 responses in place of 10. Two tests fail without the growth of responses, and the two new ones without its limit |
| The withheld manifests (2a2a9334) | Stricter: the 12 s remain, and the new bound on requests fails without the backoff. The tests of withheld batches were only added to |
| The handover of a stale proposal (a34a7ea7) | Restored as claimed: the case at 9.5 s fails without the handover, and the old one does not |
| A polled ID's lookup reads 2 records, from 2,000 (2a150f16) | Stricter. It still fails if rows that share an ID read its records twice, and the expected failure of H1154 became a test with the same bound |
| The rotation's tests (d6b66314) | As strict, from reading. The count of instructions is still exact. The test of a hanging key command passes `--ignore-gateway` to reach its old case, since the rotation is now refused otherwise. The expected failure of H2038 is unchanged under another name |
| `p99_slow_uplink` | **Its pass was empty.** Of 16 seeds, 9 skip the comparison, as the stored one does, and the other 7 exceed the bound. It is now an expected failure of R15, which tries further seeds |
| `rejoin_2_mbit` | Evidence again: 16 consecutive seeds take 8.2 to 9.9 s, against the unchanged 10 s. A later seed takes 10.2 s, which keeps the expected failure of R8 only narrowly |
| `liars-flood-at-peak` | Not run, and unchanged. Its 700,000 a second still saturate the cluster, which [refused or left unanswered](time-table.md#one-machine) over 3 million instructions. It has never asserted its 40%, and the last two runs removed 40% and 52% |

`TestCheckFindsLateCopiesAtReleasedGateways` needs v0.4.0 to pay a late copy, which the random proxies caused 3 to 8 times in a run, and 0 to 3 times beside two other runs on two cores. It failed twice in six such runs.
It now also has six clients whose copy always follows its 404, and found 23 to 33 in five runs beside four others. Its assertion is unchanged, but it no longer shows that the random clients alone reach the case.
The author of the third review made this change, and the fourth has checked it.

The same review read the removed lines of the tests that changed from ad509575 to 1c1b9cd0. Those not listed turn an expected failure into a test with its bound, or follow a changed interface.

| Change | Verdict |
|---|---|
| The offline reservation: the payer's gateway starts in place of the payee's (21bb83b7) | **Weaker.** The old case still fails, and had no test. Its author has restored it as an expected failure of H3206 |
| The call after a long halt (b3b8306f) | As strict: the old case now requires `expired`, and the 504 has a case of its own |
| The expected failure of an agent's defunding became a test of the opposite (fa56ed68) | The old test was wrong. The list of promises excepts defunding from the owner's sole right to debit |
| The participant's rotation no longer requires a restart (e998a737) | It follows the fix of M3404 |

A further review, by a model that wrote none of these changes, disabled the rule behind each of these tests.

| Change | Verdict |
|---|---|
| `TestSearchForAParticipantsEarlierBlockEndsInTime`: 10 and 40 blocks, from 2 (6ef44717) | As strict. The time limit is unchanged, and the test fails without the deadline of either search |
| `TestGatewaysHaveTimeToReleaseAReservationAfterShortDays` (b3b8306f) | **Weaker.** It fails without the delay, but no test of the ledger's package failed when the refund ignored the deadline. Restored by `TestCloseBeforeTheDeadlineDoesNotStartTheAbandonmentDelay` |
| The checker's model of that refund (b3b8306f) | As strict. `TestBothLedgersAgreeOnReservationsAndSettlementAccounts` fails if the ledger ignores the deadline, compares it with the block's time, omits the delay or waits 29 s |
| `TestCallEndsOnceTheLedgerHasRefundedItsReservation`: two halts, from one (b3b8306f) | As strict, from reading. It still requires the message and one outcome record, and now the 504 too. The old case requires `expired` in a test of its own |
| `TestParticipantsGatewayPaysAfterARotationWithoutARestart` (e998a737, 2c92498b) | Stricter, from reading. The load, the 4 s and the absence of `gateway_cannot_pay` remain, and it adds a single start and a resend. The proof of the outbox has a test of its own |

An independent check of the fixes of returns and takeovers, by a model that wrote none of them, reviewed these changes.

| Change | Verdict |
|---|---|
| `TestAgentCannotEmptyAnAccountWithoutItsOwner` was replaced (fa56ed68) | Right. In v0.5.0, the API's description and the text of the motion already say that the agent defunds any member's account, and the list of promises excepts defunding. The new test also asserts both limits: no other member defunds, and a block stops the agent |
| The fault model no longer says that any other faulty member "can only cause delay" (3ffc9d9d) | The new sentence is true, and the manual of v0.5.0 already left the check of a return to its sender. It is still a weaker promise and no fix, so W2007 stays open with its expected failure. Only a gateway of v0.6.0 marks a false return |
| Three tests of the ledger name the creditor's member in their returns (c57c93ed) | As strict. That is the form which gateways sign for the rule under test, their assertions are unchanged, and all three fail if a return always debits the current account |
| `TestAcceptanceAfterAMoveSettlesWhereItsReturnIsDebited` was left unchanged (c57c93ed) | **Weaker.** Its return named no member, so it took the new rule and passed when the ledger looked up a wrong position. Restored by naming the member, which fails then |

A fourth review checked the changes of the third review's author.

| Change | Verdict |
|---|---|
| The starting gateway's test withholds the record from the start (c8c17ec2) | Stricter. Without the wait for the paying gateway it fails 5 of 5 runs |
| `TestLossyRejoinMeetsItsBoundWhileTwoPeersAreDown` (c8c17ec2) | From reading: the two passing cases keep their seed, size and bound. The expected failure has its 36 chunks again, and counts as fixed only if four seeds pass |
| Moves of long transfers: 16 of 32 seeds, from 3 of 16 (c8c17ec2) | Stricter, from reading |
| `p99_slow_uplink` as an expected failure (c8c17ec2) | From reading: the schedule and its bounds are unchanged, and the comparison now counts. One thing is weaker: any error counts as the expected failure, so the stored seed no longer guards the other bounds |
| `TestCheckFindsLateCopiesAtReleasedGateways` has clients whose copy always follows its 404 (1c1b9cd0) | From reading: as strict for its purpose, which is that the checker finds a real late copy. The new clients run a workload that the ordinary run has among its rare cases. Weaker as evidence for the random proxies, as its author says |

Its author changed two tests that had each failed once on loaded CPUs. The fifth review has checked these changes.

| Test | Cause and change |
|---|---|
| `TestDamagedOutboxIsRebuiltWhileRunning` | If the start took over a second, the background verification rebuilt the outbox before the test began to count reads. A delay of 3 s showed that in 2 of 2 runs. The byte is now changed once the gateway is ready, and the assertions are unchanged. It passes also if the change comes 3 s later |
| `TestStandbyForwardsAGroupAsOneBatch` | With pauses of the process of up to 2.5 s, 1 of 107 runs got 504 in place of 307. That is the right response once a probe has timed out and interrupted the request. The test now starts again, at most four times, only if the standby has abandoned its payer. Its assertions are unchanged, and 76 runs with such pauses passed |

The output of the two original failures was not available, so they may have had other causes.

A fifth review, by a model that wrote none of them, checked the last changes. A mutation is a deliberate fault in the product's code.

| Change | Verdict |
|---|---|
| `TestStandbyForwardsAGroupAsOneBatch` starts again (bd2f1be4) | As strict for its subject. It fails if requests are forwarded singly, if outcomes are swapped, or if a refused batch counts as possibly executed. **Weaker in one respect,** from reading: it does not check that a stall caused the abandonment, so a standby that abandons a healthy payer in only some runs now passes. Left so, since a measure of stalls would bring the race back |
| `TestDamagedOutboxIsRebuiltWhileRunning` damages a running gateway (bd2f1be4) | As strict. It fails if the outbox is not reset. It no longer starts a gateway on the damaged file, which was the race |
| `TestRevocationResetsAReadWithUnsentData` has a receive buffer of 4 KiB (68644e07) | As strict. It fails without the check, with a close in place of the reset, and if a valid token's connection is reset too. It passed ten runs, as did the two tests above |
| `1;a;b;12,50` as an only row has left the ordinary files (cb9ec5d5) | A changed rule, whose cost W3936 lists. Two valid files replace it, and `TestCutOfTheLastFieldChangesNoPayment` fails under the old rule |
| The formed cluster's title is `Balances in lakhs`, not `in ct` (cb9ec5d5) | As strict. It fails if either the title or the last balance is checked. It missed the other columns: see H4002 |
| Cases of titles (cb9ec5d5, 96fc3ef0) | From reading: both lists only grew, except that `付款单位:东方贸易` left the valid titles for `单位：东方贸易有限公司`, which is the harder case |
| `TestEachMisreadSpellingHasAConvertedCharacter` removes spaces (c633964a) | Stricter: it has more letters and also checks the length, and it fails without the fix. It skips IDs with a space at either end, which the reader never returns, and which are the remainder in W251 |
| The cost benchmark has one bound (25f29d7c) | Stricter, from reading: 10 in place of 23 for five loads. R1301 is still open and now has no expected failure, as the README says |
| The test of evicted records counts keys, not offsets (bc47aa34) | As strict: it fails if one more record is kept. The harness restores a snapshot after each step, so it cannot see keys that stay. The new `TestFindRecordEqualsAMapOfTheLatestHeldRecords` fails then |
| The restored `TestAcceptanceAfterAMoveSettlesWhereItsReturnIsDebited` (e89a1e78) | As strict as at first. It fails if the return looks up a wrong position, and if the acceptance does not follow the move |
