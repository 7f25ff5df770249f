package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

// saveRequests saves count requests through origin, each in a block of its own.
func saveRequests(s *Simulation, origin protocol.MemberID, count int) {
	for range count {
		s.SaveRequest(origin, ConvergenceTimeout)
	}
}

func getLastBlock(s *Simulation) *protocol.Block { return s.GetExecutedBlock(s.GetLastExecuted()) }

func countMarks(s *Simulation, name string) int { return s.GetResult().Marks[name] }

// replaceWithEmptyDisk restarts replica on an empty disk and waits until it votes.
func replaceWithEmptyDisk(s *Simulation, replica protocol.MemberID) {
	s.ReplaceDisk(replica, memoryfs.New())
	s.Start(replica)
	s.WaitForVoting(ConvergenceTimeout, replica)
}

// newTimeoutCertificate signs in the names of signers, which are ascending, and tells the checker so.
func newTimeoutCertificate(s *Simulation, view protocol.View, signers ...protocol.MemberID) *protocol.TimeoutCertificate {
	certificate := &protocol.TimeoutCertificate{View: view}
	for _, signer := range signers {
		certificate.Suspects = append(certificate.Suspects, *s.GetIdentity(signer).NewSuspect(view))
		s.messages.suspected[signer] = max(s.messages.suspected[signer], view)
	}
	return certificate
}

// injectTimeoutCertificate makes receiver leave view 1 and returns its VIEW-CHANGE.
func injectTimeoutCertificate(s *Simulation, from, receiver protocol.MemberID) *protocol.ViewChange {
	claims := s.Record(MatchKinds(protocol.KindViewChange).SentBy(receiver))
	s.Inject(from, receiver, newTimeoutCertificate(s, 1, listRange(0, s.Committee.Quorum())...))
	return waitForMessage[*protocol.ViewChange](s, baseTimeout, claims)
}

func TestClaimForgottenWithADiskIsVoid(t *testing.T) {
	const receiver, byzantineReplica, recovered = 0, 2, 3
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(byzantineReplica)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		forgotten := injectTimeoutCertificate(s, byzantineReplica, recovered).Claim
		replaceWithEmptyDisk(s, recovered)
		s.WaitForConvergence(baseTimeout)

		// The receiver leaves view 1 at the recovery block, and the other three commit one more block.
		stale := injectTimeoutCertificate(s, byzantineReplica, receiver)
		saved := s.SaveRequest(1, baseTimeout)
		requireEqual(s, "the saved sequence", saved.Reply.Sequence, stale.Claim.Highest.Sequence+1)

		identity := s.GetIdentity(byzantineReplica)
		quorum := []protocol.Claim{stale.Claim, identity.NewViewChange(2, stale.Highest).Claim, forgotten}
		s.Inject(byzantineReplica, receiver, identity.NewNewView(2, quorum, stale.Highest))
		s.RunFor(baseTimeout)
		requireEqual(s, "the installed view of the receiver", s.GetStatus(receiver).View, 1)
	})
}

func TestCorrectLeaderLeavesOutAVoidClaim(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		certificates := s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		injectTimeoutCertificate(s, 3, 0)
		s.RunFor(10 * time.Millisecond)
		replaceWithEmptyDisk(s, 0)
		s.WaitForConvergence(baseTimeout)
		// Leader 2 still holds the forgotten claim, and gets no newer one from replica 0.
		s.Drop(MatchKinds(protocol.KindViewChange).SentBy(0))
		certificates.Remove()
		s.Kill(1)
		s.SaveRequest(3, baseTimeout)
		requireView(s, 2, s.ListCorrectReplicas()...)
	})
}

func TestPrepareCertificateSurvivesASnapshotAndARestart(t *testing.T) {
	runScript(t, Config{Size: 4, CheckpointBlocks: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Isolate(3)
		saveRequests(s, 0, 20)
		chunks := s.Hold(MatchKinds(protocol.KindChunkResponse).SentTo(3))
		s.Heal()
		s.WaitUntil("replica 3 holds the commit certificate", baseTimeout, func() bool {
			return s.GetStatus(3).LastCertified == uint64(s.GetLastExecuted()) && len(chunks.Matched) > 0
		})
		commits := s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindVote).SentBy(3))
		s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindVote))
		s.Submit(0, 0)
		prepared := waitForMessage[*protocol.Vote](s, baseTimeout/2, commits).Block

		s.Drop(MatchKinds(protocol.KindCertificate).SentTo(3))
		s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		chunks.Remove()
		s.WaitForConvergence(baseTimeout)
		requireEqual(s, "the number of installed snapshots", countMarks(s, "snapshot_installed"), 1)
		s.RunFor(baseTimeout / 5)
		s.Crash(3)
		s.Start(3)
		s.WaitForVoting(2*baseTimeout, 3)
		requireEqual(s, "the claimed block", injectTimeoutCertificate(s, 0, 3).Claim.Highest, prepared)
	})
}

func TestCertificateQueuedForWritingIsClaimedAndSendsNoCommit(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchPhase(protocol.PhaseCommit, protocol.KindCertificate))
		s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		certificates := s.Hold(MatchPhase(protocol.PhasePrepare, protocol.KindCertificate).SentTo(3))
		s.Submit(0, 0)
		prepared := waitForMessage[*protocol.Certificate](s, baseTimeout, certificates).Block
		s.RunFor(10 * time.Millisecond)

		commits := s.Record(MatchPhase(protocol.PhaseCommit, protocol.KindVote).SentBy(3))
		s.SetQueueLatency(3, environment.QueueLog, Latency{50 * time.Millisecond, 50 * time.Millisecond})
		certificates.Remove()
		s.RunFor(10 * time.Millisecond)
		requireEqual(s, "the claimed block", injectTimeoutCertificate(s, 0, 3).Claim.Highest, prepared)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of COMMITs from replica 3", len(commits.Matched), 0)
	})
}

func TestPreparedBatchesOutliveAViewThatDoesNotAnchorThem(t *testing.T) {
	runScript(t, Config{Size: 4, RetryTimeout: time.Minute, Byzantine: listScriptedByzantine(2)}, func(s *Simulation) {
		// Only leader 1 gets the prepare certificate.
		certificates := s.Drop(MatchKinds(protocol.KindCertificate))
		submission := s.Submit(0, 2)
		prepared := waitForMessage[*protocol.Certificate](s, baseTimeout, certificates).Block
		s.Isolate(1)
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(2))
		waitForView(s, 2*baseTimeout, 2, 0, 3)

		// The origin goes silent, and a restart empties the pools. Replicas 0 and 3 need the anchor from their logs.
		s.RunFor(baseTimeout / 5)
		s.Crash(0, 2, 3)
		s.Start(0, 3)
		s.RemoveFilters()
		s.Drop(MatchKinds(protocol.KindBatchResponse).SentBy(1))
		s.Heal()
		s.WaitUntil("the request is saved", ConvergenceTimeout, submission.IsSaved)
		requireEqual(s, "the block of the request", s.GetExecutedBlock(submission.Reply.Sequence).ID(), prepared)
	})
}

func TestReplicaPreparesOneChainPerView(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		leader, tip := s.GetIdentity(1), getLastBlock(s)
		recovery := leader.NewRecoveryRequest(protocol.Nonce{1}, 0)
		first, fork := s.Committee.NewChild(tip, protocol.BlockContent{View: 1}), s.Committee.NewChild(tip, protocol.BlockContent{View: 1, RecoveryRequests: []protocol.RecoveryRequest{*recovery}})
		votes := s.Drop(MatchPhase(protocol.PhasePrepare, protocol.KindVote).SentBy(3))
		s.Inject(1, 3, leader.NewProposal(first))
		requireEqual(s, "the first prepared block", waitForMessage[*protocol.Vote](s, baseTimeout, votes).Block, first.ID())

		// The fork's first block is never proposed to replica 3, so it sees no equivocation.
		s.Inject(1, 0, leader.NewProposal(fork))
		s.Inject(1, 3, leader.NewProposal(s.Committee.NewChild(fork, protocol.BlockContent{View: 1})))
		s.RunFor(2 * baseTimeout)
		for _, envelope := range votes.Matched {
			requireEqual(s, "the block of a PREPARE", envelope.Message.(*protocol.Vote).Block, first.ID())
		}
	})
}

func TestNoGroupBelowAQuorumCommitsOrLeavesItsView(t *testing.T) {
	t.Parallel()
	// At sizes 5 and 6, a group of 2f+1 is not a quorum.
	for size, groupSize := range map[int]int{4: 2, 5: 3, 6: 3, 7: 4} {
		t.Run(fmt.Sprintf("%d_of_%d", groupSize, size), func(t *testing.T) {
			runScript(t, Config{Size: size}, func(s *Simulation) {
				last := s.GetLastExecuted()
				s.Partition(listRange(0, groupSize))
				s.Submit(0, 0)
				s.RunFor(2 * baseTimeout)
				requireEqual(s, "the last sequence", s.GetLastExecuted(), last)
				s.Partition(listRange(protocol.MemberID(size-groupSize), groupSize))
				s.Submit(1, protocol.MemberID(size-1))
				s.RunFor(4 * baseTimeout)
				requireEqual(s, "the number of views that were left after view 0", countMarks(s, "view_left"), size)
			})
		})
	}
}

func TestTimeoutCertificateNeedsAQuorum(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Inject(5, 0, newTimeoutCertificate(s, 1, 3, 4, 5, 6))
		// Replica 2 joins these three SUSPECTs, which leaves it one short of a quorum.
		s.Drop(MatchKinds(protocol.KindSuspect))
		for _, signer := range (replicas{4, 5, 6}) {
			s.Inject(signer, 2, s.GetIdentity(signer).NewSuspect(1))
		}
		s.RunFor(baseTimeout)
		requireView(s, 1, s.ListCorrectReplicas()...)
	})
}

func TestForgedRequestGetsTooFewVotesWhateverItsVerifiers(t *testing.T) {
	t.Parallel()
	// The digest of the batch chooses the verifiers. Each incarnation gives another digest.
	for incarnation := range uint64(12) {
		t.Run(fmt.Sprint(incarnation), func(t *testing.T) {
			runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(1, 6)}, func(s *Simulation) {
				forged := *s.SaveRequest(0, baseTimeout).Request
				s.WaitForConvergence(baseTimeout)
				forged.Number++
				forged.Sign(s.Committee, s.GetIdentity(6).Signer)
				batch := s.GetIdentity(6).NewBatch(protocol.Position{Incarnation: 1 + incarnation, Number: 1}, []*protocol.Request{&forged})
				proposal := s.GetIdentity(1).NewProposal(s.Committee.NewChild(getLastBlock(s), protocol.BlockContent{View: 1, Batches: []protocol.BatchRef{batch.BatchRef}}))
				votes := s.Drop(MatchPhase(protocol.PhasePrepare, protocol.KindVote).SentBy(s.ListCorrectReplicas()...))
				for _, replica := range s.ListCorrectReplicas() {
					s.Inject(6, replica, batch)
					s.Inject(1, replica, proposal)
				}
				s.RunFor(baseTimeout / 10)
				voters := map[protocol.MemberID]bool{}
				for _, envelope := range votes.Matched {
					voters[envelope.From] = true
				}
				if limit := s.Committee.Quorum() - s.Committee.MaxFaulty(); len(voters) >= limit {
					s.Failf("%d correct replicas prepared the forged request, expected fewer than %d", len(voters), limit)
				}
			})
		})
	}
}

func TestOldDiskVotesOnlyAfterItsRecoveryBlock(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		backup := s.GetDisk(3).Clone()
		saveRequests(s, 0, 3)
		s.RunFor(baseTimeout / 2)
		s.FreezeViewTimers(true)
		requests := s.Drop(MatchKinds(protocol.KindRecoveryRequest))
		votes := s.Record(MatchKinds(protocol.KindVote).SentBy(3))
		s.ReplaceDisk(3, backup)
		// The loss must also outlast a restart in which no peer reveals the counter.
		s.Start(3)
		s.RunFor(baseTimeout)
		s.Crash(3)
		probes := s.Drop(MatchKinds(protocol.KindProbe).SentBy(3))
		s.Start(3)
		nonce := waitForMessage[*protocol.Probe](s, baseTimeout, probes).Nonce
		for _, peer := range s.ListReplicas(3) {
			s.Inject(peer, 3, &protocol.ProbeResponse{Nonce: nonce})
		}
		s.RunFor(baseTimeout)
		saveRequests(s, 0, 3)
		requireEqual(s, "the number of votes from the old disk", len(votes.Matched), 0)
		requests.Remove()
		s.FreezeViewTimers(false)
		s.RequireRecovery(3)
		requireEqual(s, "the number of recoveries", s.GetResult().RecoveryCount, 1)
	})
}

func TestCounterFromBeforeARecoveryDisablesNobody(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(2)}, func(s *Simulation) {
		saveRequests(s, 0, 10)
		s.RunFor(baseTimeout / 5)
		old := waitForMessage[*protocol.Status](s, baseTimeout, s.Record(MatchKinds(protocol.KindStatus).SentBy(3))).Counter
		replaceWithEmptyDisk(s, 3)
		s.RunFor(baseTimeout / 2)
		probes := s.Drop(MatchKinds(protocol.KindProbe).SentTo(2))
		s.Kill(3)
		s.Start(3)
		s.Inject(2, 3, &protocol.ProbeResponse{Nonce: waitForMessage[*protocol.Probe](s, baseTimeout, probes).Nonce, Counter: old})
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of times that votes were given up", countMarks(s, "votes_lost"), 1)
		s.RequireRecovery(3)
	})
}

func TestReplayedRecoveryRequestIsAnInvalidProposal(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		replaceWithEmptyDisk(s, 3)
		s.WaitForConvergence(baseTimeout)
		tip := getLastBlock(s)
		requireEqual(s, "the number of recovery requests in the last block", len(tip.RecoveryRequests), 1)
		votes := s.Record(MatchKinds(protocol.KindVote).SentBy(0))
		s.Inject(1, 0, s.GetIdentity(1).NewProposal(s.Committee.NewChild(tip, protocol.BlockContent{View: 1, RecoveryRequests: slices.Clone(tip.RecoveryRequests)})))
		s.RunFor(baseTimeout / 5)
		requireEqual(s, "the number of invalid proposals", countMarks(s, "invalid_proposal"), 1)
		requireEqual(s, "the number of votes", len(votes.Matched), 0)
	})
}

func TestRequestsRetriedThroughDifferentOriginsExecuteInOrder(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		last := s.GetLastExecuted()
		delayed := s.Hold(MatchKinds(protocol.KindBatch).SentBy(0))
		first, second := s.Submit(0, 0), s.Submit(0, 0)
		submitToNode(s, 2, second.Request)
		s.WaitUntil("the second request is ordered", baseTimeout/10, func() bool { return s.GetLastExecuted() > last })
		delayed.Remove()
		s.WaitForSavedRequests(ConvergenceTimeout)
		if cmp.Or(cmp.Compare(first.Reply.Sequence, second.Reply.Sequence), cmp.Compare(first.Reply.Index, second.Reply.Index)) >= 0 {
			s.Failf("the first request has reply %+v, expected it to execute before the second with %+v", first.Reply, second.Reply)
		}
	})
}

func TestRestartedLeaderDoesNotStartItsViewTwice(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		// Leader 2 loses power before its NEW-VIEW is durable. Nobody has received that or hears its handover.
		newViews := s.Drop(MatchKinds(protocol.KindNewView))
		s.Kill(1)
		waitForMessage[*protocol.NewView](s, baseTimeout, newViews)
		s.Crash(2)
		s.Drop(MatchKinds(protocol.KindSuspect).SentBy(2))
		proposals := s.Record(MatchKinds(protocol.KindProposal))
		s.Start(2)
		s.WaitForVoting(baseTimeout, 2)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of proposals after the restart", len(proposals.Matched), 0)
	})
}

func TestRollbackThatLosesOnlyAClaimIsDetected(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		s.RunFor(baseTimeout / 2)
		s.Kill(3)
		backup := s.GetDisk(3).Clone()

		// Replica 3 leaves view 1 while it is still probing, and signs nothing but the claim.
		responses := s.Hold(MatchKinds(protocol.KindProbeResponse))
		s.Start(3)
		s.After(baseTimeout/5, responses.Remove)
		injectTimeoutCertificate(s, 0, 3)
		s.RunFor(2 * baseTimeout)
		s.ReplaceDisk(3, backup)
		s.Start(3)
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of times that votes were given up", countMarks(s, "votes_lost"), 1)
	})
}

// An operator replaces the next disk once this replica reports that it votes.
func TestReportedRecoverySurvivesAPowerLoss(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		s.ReplaceDisk(2, memoryfs.New())
		s.Start(2)
		s.SetQueueLatency(2, environment.QueueLog, Latency{200 * time.Millisecond, 200 * time.Millisecond})
		s.WaitForVoting(5*time.Second, 2)
		s.Crash(2)
		s.ResetQueueLatencies(2)
		s.ReplaceDisk(3, memoryfs.New())
		s.Start(2, 3)
		s.WaitForVoting(5 * time.Second)
	})
}
