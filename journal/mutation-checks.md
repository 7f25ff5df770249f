# Do the tests notice a broken rule?

Random seeds caught none of three broken safety rules in 2,500 runs ([simulator-findings.md](simulator-findings.md)),
so a passing run said little about them. Each execution that broke an earlier design became a script
([docs/rule-coverage.md](../docs/internals/rule-coverage.md)), and then 71 rules were broken one at a time.

## Method

Each mutant is one to three edited lines, compiled with `go test -overlay`, so the working tree never holds it.
Protocol mutants ran against the scripted simulator tests under their first seed, without the random seeds and
the slowest scripts: about 13 s of CPU each. The others ran against one package's tests, and the split mutant
against its one test. The count is the number of test functions that failed. Where it is 30 or more, a general
check catches the mutant: the crash of a copy of the sender's disk after a vote, the checker's own count of
signers, or convergence.

## Results

Every mutant is caught.

| Mutant | Caught by | Failing tests |
|---|---|---|
| A quorum is 2f+1 at every size | `TestNoGroupBelowAQuorumCommitsOrLeavesItsView` | 1 |
| A quorum is one smaller | `TestNoGroupBelowAQuorumCommitsOrLeavesItsView` | 99 |
| PREPARE is sent before its write | `TestPowerLossOfEveryReplicaCostsNoVotes` | 82 |
| COMMIT is sent before its write | `TestCertificateQueuedForWritingIsClaimedAndSendsNoCommit` | 79 |
| VIEW-CHANGE is sent before its write | `TestCertificateQueuedForWritingIsClaimedAndSendsNoCommit` | 30 |
| The prepare certificate is not written | `TestPrepareCertificateSurvivesASnapshotAndARestart` | 91 |
| A completed write votes in a view that was left | `TestCertificateQueuedForWritingIsClaimedAndSendsNoCommit` | 2 |
| A snapshot erases the highest certificate | `TestPrepareCertificateSurvivesASnapshotAndARestart` | 3 |
| Uncommitted blocks are not restored | `TestPreparedBatchesOutliveAViewThatDoesNotAnchorThem` | 4 |
| The last prepared block is forgotten on restart | `TestReplicaPreparesOneBlockPerSequenceAcrossACrash` | 1 |
| A PREPARE need not extend the last one | `TestReplicaPreparesOneChainPerView` | 1 |
| A restarted leader may start its view again (survived at first) | `TestRestartedLeaderDoesNotStartItsViewTwice` | 1 |
| The anchor is highest by sequence before view | `TestAnchorIsHighestByViewBeforeSequence` | 1 |
| The anchor may be below a claim | `TestInvalidNewViewIsNotInstalled` | 1 |
| The leader does not check the highest claim's certificate | `TestClaimWithoutItsCertificateDoesNotCount` | 1 |
| Followers accept a void claim | `TestClaimForgottenWithADiskIsVoid` | 1 |
| The leader uses a void claim | `TestCorrectLeaderLeavesOutAVoidClaim` | 1 |
| One verifier fewer per batch | `TestForgedRequestGetsTooFewVotesWhateverItsVerifiers` | 1 |
| Probe counters are not compared | `TestOldDiskVotesOnlyAfterItsRecoveryBlock` | 2 |
| A restart forgets that votes were lost | `TestOldDiskVotesOnlyAfterItsRecoveryBlock` | 1 |
| An empty disk is not a loss by itself | `TestClaimForgottenWithADiskIsVoid` | 2 |
| Every restart is a loss | `TestPowerLossDuringLogRepairCausesNoConflictingVote` | 25 |
| Counters are compared without their recovery | `TestCounterFromBeforeARecoveryDisablesNobody` | 2 |
| A claim after a start does not advance the counter | `TestRollbackThatLosesOnlyAClaimIsDetected` | 1 |
| A recovery request can be replayed | `TestReplayedRecoveryRequestIsAnInvalidProposal` | 1 |
| A gap of one block is not repaired | `TestFollowerThatMissedOnlyTheLastBlockCatchesUp` | 10 |
| A status names the next sequence | `TestFollowerThatMissedOnlyTheLastBlockCatchesUp` | 99 |
| A view is adopted from one status | `TestFalseViewIsNotAdoptedAtAnyReplyPosition` | 7 |
| A view is adopted from f+1 equal statuses | `TestCommitCertificateOfALaterViewInstallsNothing` | 16 |
| Peers do not serve the NEW-VIEW | `TestIsolatedReplicaLearnsViewsThatOrderedNoRequest` | 19 |
| Peers do not serve the timeout certificate | `TestViewEnteredByAMinorityIsJoinedAcrossOneWayCuts` | 5 |
| Unbacked claims are asked about at every tick | `TestStormOfTenByzantineReplicasCausesFewRequestsAndNoTransfer` | 1 |
| The catch-up target is the highest claim | `TestUnbackedSequenceClaimsDoNotKeepARejoinerSyncing` | 2 |
| f+1 SUSPECTs end a view | `TestTimeoutCertificateNeedsAQuorum` | 8 |
| A timeout certificate of f+1 is accepted | `TestTimeoutCertificateNeedsAQuorum` | 1 |
| f SUSPECTs are joined | `TestFaultyMinorityCannotChangeTheView` | 9 |
| A SUSPECT stops its signer's votes | `TestFollowerKeepsVotingAfterItsLinkFromTheLeaderFlaps` | 2 |
| Any number of candidates is skipped | `TestOneSuspectSkipsAtMostTheFaultLimit` | 1 |
| Candidates are skipped without a quorum | `TestReplicaIsolatedDuringAViewChangeSkipsNoCandidate` | 1 |
| No candidate is skipped | `TestTenDeadLeadersAreSkippedInOneStep` | 1 |
| Deadlines are measured against the present | `TestCutThatSilencesTheLeaderFirstCausesNoSuspect` | 1 |
| Deadlines run during a cut | `TestTenByzantineReplicasCannotReplaceALeaderWithAReturningFollower` | 5 |
| The timeout never grows | `TestTimeoutGrowsAlthoughEveryViewCommitsAnEmptyBlock` | 3 |
| Any commit makes a view a success | `TestTimeoutGrowsAlthoughEveryViewCommitsAnEmptyBlock` | 2 |
| Any committed batch makes a view a success (survived at first) | `TestTimeoutGrowsAlthoughByzantineLeadersCommitTheirOwnBatches` | 1 |
| A handover is a failed view | `TestHandoversAfterAFullRestartDoNotGrowTheTimeout` | 3 |
| The timeout grows during a split | `TestTenMinuteSplitWithARestartedGroupHealsWithinTheTarget` | 1 |
| A replica that is behind does not suspect | `TestFollowerKeptBehindStillSuspectsACensor` | 1 |
| Any commit restarts every lane's deadline | `TestCommitsOfOtherLanesDoNotHideCensorship` | 3 |
| The leader fetches no overdue batch | `TestBatchSentToOneFollowerIsFetchedAndOrdered` | 6 |
| A full lane refuses batches instead of evicting | `TestQuotaFilledDifferentlyAtEachReplicaReplacesNoLeader` | 1 |
| A snapshot frees no batch | `TestSnapshotFreesTheBatchesThatItCovers` | 1 |
| Committed headers are not fetched | `TestProposalThatArrivesDuringAViewChangeIsRepairedWhenIdle` | 29 |
| No transfer ever starts | `TestViewLearnedBeforeItsStateIsJoinedAfterTheTransfer` | 10 |
| A checkpoint needs a quorum | `TestCheckpointIsCertifiedWithoutAQuorum` | 2 |
| A checkpoint certificate of f is accepted | `TestCheckpointOfByzantineReplicasAloneStartsNoTransfer` | 1 |
| Pins keep no snapshot | `TestSlowTransferCompletesWhileCheckpointsAdvance` | 1 |
| The stall wait does not double | `TestSlowTransferCompletesWhileCheckpointsAdvance` | 1 |
| Late responses are discarded | `TestReplayAcceptsResponsesSlowerThanTheTimeout` | 2 |
| Every chunk is progress | `TestByzantineReplicaCannotHoldARejoinerOnAnOldSnapshot` | 1 |
| Refused jobs share one rotation (survived at first) | `TestEachOfSeveralRefusedJobsAsksEveryPeer` | 1 |
| A snapshot behind the tip is installed | `TestSnapshotOvertakenByReplayIsNotInstalled` | 1 |
| Snapshots omit cached replies | `TestReplicasThatSkippedARequestAnswerItsRetry` | 1 |
| A repeated number executes | `TestOldRequestRetriedAtARestoredReplicaInALaterViewHasNoEffect` | 14 |
| An early number executes | `TestRequestsRetriedThroughDifferentOriginsExecuteInOrder` | 6 |
| A cached reply needs no equal digest | `TestCachedReplyNeedsTheSameDigest` | 1 |
| A closed session number can be opened again | `TestEvictionIsPerKeyAndIgnoresReplays` | 3 |
| Fences have a constant nonce (survived the gateway's tests) | `TestFencesSignedAtTheSameTimeOpenDistinctSessions` | 2 |
| The gateway opens a session without a fence | `TestWithheldRequestCannotExecuteAfterTheOutboxIsLost` | 2 |
| Only an empty outbox reads history | `TestRestoredOutboxLearnsLaterPayments` | 3 |
| The gateway never reads history | `TestPaymentOfAClosedSessionIsResolvedFromHistory` | 8 |

## What survived at first

- **A restarted leader starts its view again.** The existing test restarted a leader whose NEW-VIEW was durable,
  and the handover hid the rest. The new one cuts the power before that write and drops the handover.
- **One committed batch is a success.** The script had 7 replicas and liars 2 and 5, which leaves f+1 correct
  leaders in a row, so the timeout doubled anyway. It needs 10 replicas and liars 2, 5 and 8.
- **Refused jobs share a rotation.** It showed in one simulator trace and not after that script changed. A unit
  test now runs two jobs over four peers.
- **A constant fence nonce.** Session numbers come from the clock, so the gateway's tests never repeat one. The
  session's own tests catch it, and one now says why.
- The flapping-link script passed with a binding SUSPECT, because its final proof of voting allowed a view change.
  It now needs the follower's vote with the timers frozen.

## Bugs found

None broke agreement by itself.

| Found by | Problem | Fix | Test |
|---|---|---|---|
| Reading, then a script | The fetcher forgot a request after about 1 s and discarded its response. With responses 2 s late, a replica five blocks behind fetched nothing in 10 s. | Accept responses for 20 timeouts. | `TestReplayAcceptsResponsesSlowerThanTheTimeout` |
| The same | With responses 1.5 s late, a transfer moved to each newer checkpoint before its manifest arrived. | Double the stall wait after each move, up to 16 times the first. | `TestSlowTransferCompletesWhileCheckpointsAdvance` |
| Reading, then a script | A liar offered a genuine old checkpoint that only it still held, and sent one chunk every 400 ms. That was progress, so the rejoiner neither replayed nor moved on: 0.4 s per changed chunk. | Chunks are no progress once all but f peers have refused the snapshot. | `TestByzantineReplicaCannotHoldARejoinerOnAnOldSnapshot` |
| The trace of that script | Two jobs shared one peer rotation. One asked the same refusing peer over 20 times in a second and never the next. | A refused job rotates by itself. | `TestEachOfSeveralRefusedJobsAsksEveryPeer` |
| Reading, then a script | A replica that left a view while probing sent its claim without advancing its counter, so restoring a backup forgot the claim undetected at any age. Beside f liars, it was then one fault too many. | Advance the counter when voting begins in a view change. | `TestRollbackThatLosesOnlyAClaimIsDetected` |

For the old checkpoint, two other rules were weighed on paper. Moving on after a fixed time restarts a large honest
transfer. Moving on after f+1 refusals lets f liars and one correct replica that skipped the checkpoint restart
every transfer.

## Tests that were wrong

- Five scripts expected a snapshot where replay of a few small blocks is quicker. Four now withhold blocks; the
  pause script accepts either.
- One waited for a returned replica's PREPARE, which is not sent if the certificate arrives first. It failed
  under 7 of 40 seeds. It now drops another replica's votes, so that blocks commit only with the returned one's.
- The split scripts sent their probe to the leader while an earlier request of its session waited at another
  origin. The probe was ordered early and waited 1 s for the client's retry, while 25 blocks committed. The
  client now moves its unsaved requests with the probe. The limit of 1.5 s is unchanged.
- The first script for the old checkpoint dropped all block responses, which filled the correct peers' request
  slots and made 6 of 40 seeds slow for another reason. It now lets replay compete, with the same limit.

## Open, from reading only

A lane's deadline restarts when it commits 64 KiB while the cluster commits 4 MiB per timeout. A lying leader can
supply the 4 MiB from liars' lanes and hold each correct lane to 64 KiB per 625 ms, about 100 KiB/s, without being
suspected. A lane that needs more then queues up to its quota. Requiring a share of the measured throughput instead
does not help at 31 replicas, where half an equal share of 4 MiB is 66 KiB.
