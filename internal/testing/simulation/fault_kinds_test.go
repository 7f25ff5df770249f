package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// sparseLoad keeps runs of many simulated minutes quick.
var sparseLoad = Load{Interval: Latency{0, 4 * time.Second}, Window: 4}

// runFaultScript runs script idle and under load. The script ends its faults and returns the replicas
// that were away, which must then converge, and vote in a bare quorum.
func runFaultScript(t *testing.T, config Config, script func(*Simulation) replicas) {
	t.Parallel()
	for _, hasLoad := range []bool{false, true} {
		t.Run(fmt.Sprintf("load_%t", hasLoad), func(t *testing.T) {
			runScript(t, config, func(s *Simulation) {
				if hasLoad {
					s.StartLoad(lightLoad)
					s.RunFor(baseTimeout / 2)
				}
				rejoiners := script(s)
				s.WaitForRecovery()
				s.FreezeViewTimers(false)
				s.ProveVoting(rejoiners...)
			})
		})
	}
}

// runLongOutage advances time by duration, with sparseLoad in place of any load.
func runLongOutage(s *Simulation, duration time.Duration) {
	load, checkRate := s.load, s.config.DurabilityCheckRate
	if load != nil {
		s.StartLoad(sparseLoad)
		defer s.StartLoad(*load)
	}
	s.config.DurabilityCheckRate = 0
	s.RunFor(duration)
	s.config.DurabilityCheckRate = checkRate
}

func drainLoad(s *Simulation) {
	s.StopLoad()
	s.WaitForSavedRequests(ConvergenceTimeout)
	s.WaitForConvergence(ConvergenceTimeout)
}

// requireVoteInCurrentView requires that a block commits without replica 2, so with the votes of every
// other replica of four, and that no view change helps.
func requireVoteInCurrentView(s *Simulation, timeout time.Duration) {
	s.FreezeViewTimers(true)
	votes := s.Drop(MatchKinds(protocol.KindVote).SentBy(2))
	lastInFlight := s.GetStatus(1).LastCommitted + uint64(s.Tuning.PipelineDepth)
	s.pollUntil(timeout, pollInterval, func() error {
		if s.GetStatus(1).LastCommitted > lastInFlight {
			return nil
		}
		s.Submit(0, 1)
		return fmt.Errorf("no block above sequence %d has committed", lastInFlight)
	})
	votes.Remove()
	s.FreezeViewTimers(false)
}

func TestFollowerThatMissedOnlyTheLastBlockCatchesUp(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		drainLoad(s)
		s.FreezeViewTimers(true)
		leaveBehind(s, 1, 3)
		requireEqual(s, "the last sequence of replica 3", s.GetStatus(3).LastExecuted, uint64(s.GetLastExecuted()-1))
		s.WaitForConvergence(baseTimeout)
		return replicas{3}
	})
}

func TestProposalThatArrivesDuringAViewChangeIsRepairedWhenIdle(t *testing.T) {
	runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
		s.StopLoad()
		s.FreezeViewTimers(true)
		s.Delay(Match{From: s.ListReplicas(2), To: replicas{6}}, baseTimeout/4)
		s.Delay(MatchKinds(protocol.KindNewView).SentTo(6), baseTimeout/4)
		s.Kill(1)
		s.SaveRequest(2, ConvergenceTimeout)
		s.WaitForConvergence(2 * baseTimeout)
		return replicas{6}
	})
}

func TestIsolatedReplicaLearnsViewsThatOrderedNoRequest(t *testing.T) {
	t.Parallel()
	for role, isolated := range map[string]protocol.MemberID{"leader": 1, "follower": 0} {
		for _, view := range []protocol.View{2, 5} {
			t.Run(fmt.Sprintf("%s_view_%d", role, view), func(t *testing.T) {
				runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
					others := s.ListReplicas(isolated)
					s.Isolate(isolated)
					if isolated == 1 {
						waitForView(s, 2*baseTimeout, 2, others...)
					}
					for s.GetView() < view {
						changeLeader(s, others...)
					}
					s.FreezeViewTimers(true)
					s.Heal()
					s.WaitForConvergence(baseTimeout)
					requireView(s, uint64(view), s.ListReplicas()...)
					return replicas{isolated}
				})
			})
		}
	}
}

func TestTwoLeadersDieWhileAReplicaCatchesUp(t *testing.T) {
	runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
		leaveBehind(s, 10, 6)
		s.Delay(blockResponses.SentTo(6), baseTimeout/2)
		for _, leader := range (replicas{1, 2}) {
			s.Submit(0, 0)
			waitForMessage[*protocol.Certificate](s, ConvergenceTimeout, s.Record(MatchKinds(protocol.KindCertificate).SentBy(leader)))
			s.Kill(leader)
			waitForView(s, ConvergenceTimeout, uint64(leader)+1, 0)
		}
		return replicas{6}
	})
}

func TestFollowerKeepsVotingAfterItsLinkFromTheLeaderFlaps(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		for step := range time.Duration(10) {
			s.CutOneWay(replicas{1}, replicas{3})
			s.RunFor(baseTimeout * (15 + step) / 20)
			s.Heal()
			s.RunFor(baseTimeout / 4)
		}
		requireEqual(s, "the view that replica 3 suspects", s.messages.suspected[3], 1)
		requireVoteInCurrentView(s, baseTimeout)
		requireView(s, 1, s.ListReplicas()...)
		return replicas{3, 1}
	})
}

func TestRequestInvalidatedByARivalChangesNoView(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		// Both requests have one session number. The followers hold the rival when the other one commits.
		origin := s.clients[0].origin
		rivalOrigin := s.ListReplicas(origin, 1)[0]
		held := s.Hold(MatchKinds(protocol.KindBatch).SentBy(rivalOrigin).SentTo(1))
		winner := s.Submit(0, origin)
		rival := *winner.Request
		instruction, _, _ := protocol.CutItem(rival.Payload)
		rival.Payload = protocol.AppendItem(nil, decodeInstructionID(instruction).encode(1))
		rival.Sign(s.Committee, newPlainKey(clientKeyTag, 0))
		submitToNode(s, rivalOrigin, &rival)
		s.WaitUntil("the first request is saved", baseTimeout/5, winner.IsSaved)
		held.Remove()
		s.RequireStableLeaders(3 * baseTimeout)
		drainLoad(s)
		requireEmptyPools(s, s.ListReplicas()...)
		return replicas{rivalOrigin}
	})
}

// submitToNode bypasses the client, which therefore ignores the replies.
func submitToNode(s *Simulation, origin protocol.MemberID, request *protocol.Request) {
	_, err := s.GetNode(origin).SubmitRequests([]*protocol.Request{request})
	requireEqual(s, "the error of SubmitRequests", err, nil)
}

func TestReplicaPausedForFiveMinutesRejoinsAtOnce(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		s.Pause(3)
		runLongOutage(s, 5*time.Minute)
		saveRequests(s, 1, 40)
		s.Resume(3)
		s.WaitForConvergence(2 * baseTimeout)
		s.RequireStableLeaders(2 * baseTimeout)
		return replicas{3}
	})
}

func TestFalseViewIsNotAdoptedAtAnyReplyPosition(t *testing.T) {
	t.Parallel()
	const rejoiner, byzantineReplica, gap = 0, 3, 60 * time.Millisecond
	for position := range time.Duration(3) {
		t.Run(fmt.Sprint(int(position)), func(t *testing.T) {
			runFaultScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(byzantineReplica)}, func(s *Simulation) replicas {
				s.Isolate(rejoiner)
				changeLeader(s, 1, 2)
				s.FreezeViewTimers(true)
				s.Drop(Match{From: replicas{byzantineReplica}, To: replicas{rejoiner}})
				s.After(gap, s.Hold(Match{From: replicas{1}, To: replicas{rejoiner}}).Remove)
				s.After(3*gap, s.Hold(Match{From: replicas{2}, To: replicas{rejoiner}}).Remove)
				s.Heal()
				s.RunFor(2 * position * gap)
				s.Inject(byzantineReplica, rejoiner, &protocol.Status{Progress: protocol.Progress{InstalledView: 7, EnteredView: 7}})
				s.RunFor(gap)
				s.Inject(byzantineReplica, rejoiner, s.GetIdentity(byzantineReplica).NewNewView(7, nil, protocol.CertifiedBlock{}))
				s.RunFor(baseTimeout)
				requireView(s, 2, s.ListCorrectReplicas()...)
				return replicas{rejoiner}
			})
		})
	}
}

func TestOneRestartRestoresAQuorumAfterTooManyKills(t *testing.T) {
	runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
		s.Kill(1, 2, 3)
		requireNoProgress(s)
		s.Start(2)
		return replicas{2}
	})
}

func TestPowerLossOfEveryReplicaCostsNoVotes(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		// Every disk fails between a write and its sync, at another write in each round.
		for operationCount := range 4 {
			for _, replica := range s.ListReplicas() {
				s.FailDiskAfter(replica, 1+operationCount)
			}
			s.Submit(0, s.GetLeader())
			s.RunFor(baseTimeout / 5)
			s.Crash(s.ListReplicas()...)
			s.Start(s.ListReplicas()...)
			s.WaitForVoting(ConvergenceTimeout)
			s.WaitForSavedRequests(ConvergenceTimeout)
		}
		requireEqual(s, "the number of times that votes were given up", countMarks(s, "votes_lost"), 0)
		return nil
	})
}

func TestViewLearnedBeforeItsStateIsJoinedAfterTheTransfer(t *testing.T) {
	runFaultScript(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) replicas {
		s.Isolate(3)
		saveRequests(s, 1, 20)
		changeLeader(s, 0, 1, 2)
		s.FreezeViewTimers(true)
		blocks, snapshot := s.Drop(blockResponses.SentTo(3)), s.Hold(snapshotResponses.SentTo(3))
		s.Heal()
		waitForView(s, baseTimeout, 2, 3)
		s.RunFor(baseTimeout / 5)
		snapshot.Remove()
		waitForSnapshots(s, baseTimeout, 1)
		blocks.Remove()
		s.Kill(0)
		s.SaveRequest(2, ConvergenceTimeout)
		requireView(s, 2, 1, 2, 3)
		return replicas{3}
	})
}

func TestSnapshotOvertakenByReplayIsNotInstalled(t *testing.T) {
	runFaultScript(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) replicas {
		leaveBehind(s, 20, 3)
		blocks, chunks := s.Hold(blockResponses.SentTo(3)), s.Hold(MatchKinds(protocol.KindChunkResponse).SentTo(3))
		waitForMessage[*protocol.ChunkResponse](s, baseTimeout, chunks)
		blocks.Remove()
		s.WaitForConvergence(4 * baseTimeout)
		saveRequests(s, 1, 2)
		chunks.Remove()
		s.RunFor(baseTimeout)
		requireEqual(s, "the number of installed snapshots", countMarks(s, "snapshot_installed"), 0)
		return replicas{3}
	})
}

func TestViewEnteredByAMinorityIsJoinedAcrossOneWayCuts(t *testing.T) {
	runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
		// SUSPECTs only ever reach replicas 2 and 3, so the others need their timeout certificate.
		suspects := s.Drop(MatchKinds(protocol.KindSuspect).SentTo(s.ListReplicas(2, 3)...))
		certificates := s.Drop(MatchKinds(protocol.KindTimeoutCertificate))
		s.Pause(1)
		s.WaitUntil("replicas 2 and 3 enter view 2", 2*baseTimeout, func() bool {
			return s.GetStatus(2).EnteredView == 2 && s.GetStatus(3).EnteredView == 2
		})
		s.FreezeViewTimers(true)
		s.Resume(1)
		s.CutOneWay(replicas{2, 3}, replicas{4})
		s.CutOneWay(replicas{5}, replicas{2, 3})
		s.RunFor(baseTimeout / 2)
		requireView(s, 1, s.ListReplicas(2, 3)...)
		certificates.Remove()
		waitForView(s, 2*baseTimeout, 2, s.ListReplicas()...)
		s.SaveRequest(2, ConvergenceTimeout)
		s.WaitForConvergence(2 * baseTimeout)
		suspects.Remove()
		s.Heal()
		return replicas{1, 4, 5}
	})
}

func TestTenMinuteSplitWithARestartedGroupHealsWithinTheTarget(t *testing.T) {
	runFaultScript(t, Config{Size: 7}, func(s *Simulation) replicas {
		groups := newSplit(2, 3, 2)
		s.Partition(groups.first)
		changeLeader(s, slices.Concat(groups.middle, groups.last)...)
		s.Partition(groups.first, groups.last)
		s.RunFor(10 * time.Minute)
		s.Crash(groups.last...)
		s.Start(groups.last...)
		requireEqual(s, "the number of doublings", countMarks(s, "timeout_doubled"), 0)
		s.Heal()
		requireCommitInOneView(s)
		return slices.Concat(groups.first, groups.last)
	})
}

func TestStormOfTenByzantineReplicasCausesFewRequestsAndNoTransfer(t *testing.T) {
	byzantineReplicas := listRange(21, 10)
	runFaultScript(t, Config{Size: 31, Byzantine: listByzantine([]string{"sync-storm"}, byzantineReplicas...)}, func(s *Simulation) replicas {
		requests := s.Record(MatchKinds(protocol.KindCertificateRequest).SentBy(0))
		leaveBehind(s, 2, 20)
		s.RequireStableLeaders(2 * baseTimeout)
		s.WaitForConvergence(baseTimeout)
		requireView(s, 1, s.ListCorrectReplicas()...)
		for _, replica := range s.ListCorrectReplicas() {
			requireEqual(s, "the number of transfers", s.GetStatus(replica).StateTransfers, 0)
		}
		// The backoff allows each Byzantine replica four requests in the first second.
		if limit := 5 * len(byzantineReplicas); len(requests.Matched) > limit {
			s.Failf("replica 0 sent %d certificate requests, expected at most %d", len(requests.Matched), limit)
		}
		s.Kill(byzantineReplicas...)
		return replicas{20}
	})
}

func TestUnbackedSequenceClaimsDoNotKeepARejoinerSyncing(t *testing.T) {
	t.Parallel()
	// Each function returns the sequence that the Byzantine replicas claim at a step, or 0 for silence.
	for name, getClaim := range map[string]func(step int) protocol.Sequence{
		"silent":  func(step int) protocol.Sequence { return protocol.Sequence(max(0, 3-step)) << 40 },
		"lowered": func(step int) protocol.Sequence { return math.MaxUint64 - protocol.Sequence(step) },
		"trickle": func(int) protocol.Sequence { return 1 << 40 },
	} {
		t.Run(name, func(t *testing.T) {
			behavior := "stall-server"
			if name == "trickle" {
				behavior = "trickle-server"
			}
			runFaultScript(t, Config{Size: 7, CheckpointBlocks: 8, Byzantine: listByzantine([]string{behavior}, 5, 6)}, func(s *Simulation) replicas {
				s.Kill(4)
				saveRequests(s, 1, 20)
				s.Drop(MatchKinds(protocol.KindStatus).SentBy(5, 6).SentTo(4))
				s.Start(4)
				step := 0
				sendClaims := func() {
					if claim := getClaim(step); claim > 0 {
						status := &protocol.Status{Progress: protocol.Progress{Certified: claim, Checkpoint: claim}, LastCommitted: claim}
						s.Inject(5, 4, status)
						s.Inject(6, 4, status)
					}
					step++
				}
				sendClaims()
				repeatEvery(s, 10*time.Millisecond, sendClaims)
				s.WaitForVoting(2*time.Second, 4)
				return replicas{4}
			})
		})
	}
}

func TestFirstVoteAfterACutDoesNotDependOnItsLength(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		for _, duration := range []time.Duration{time.Second, time.Minute, 5 * time.Minute} {
			s.Isolate(3)
			runLongOutage(s, duration)
			s.SaveRequest(1, ConvergenceTimeout)
			s.Heal()
			requireVoteInCurrentView(s, 2*baseTimeout)
		}
		return replicas{3}
	})
}

func TestPowerLossDuringLogRepairCausesNoConflictingVote(t *testing.T) {
	runFaultScript(t, Config{Size: 4}, func(s *Simulation) replicas {
		for operationCount := range 8 {
			s.FailDiskAfter(3, 1+operationCount%2)
			saveRequests(s, 1, 2)
			s.Crash(3)
			s.FailDiskAfter(3, operationCount)
			s.Start(3)
			s.RunFor(baseTimeout / 10)
			s.Crash(3)
			s.Start(3)
			s.WaitForVoting(ConvergenceTimeout, 3)
		}
		requireEqual(s, "the number of times that votes were given up", countMarks(s, "votes_lost"), 0)
		s.Kill(3)
		s.DamageDisk(3, 20)
		s.Start(3)
		s.RunFor(2 * baseTimeout)
		return replicas{3}
	})
}

func TestOldRequestRetriedAtARestoredReplicaInALaterViewHasNoEffect(t *testing.T) {
	runFaultScript(t, Config{Size: 4, CheckpointBlocks: 8}, func(s *Simulation) replicas {
		s.Isolate(3)
		old := s.SaveRequest(1, ConvergenceTimeout).Request
		saveRequests(s, 1, 30)
		changeLeader(s, 0, 1, 2)
		s.Heal()
		restoreFromSnapshot(s, 3, 2*baseTimeout)
		drainLoad(s)
		s.RunFor(baseTimeout) // Replica 3 may still hold copies of saved requests, which it accepted while isolated.
		last, expected := s.GetLastExecuted(), s.GetStatus(3).ExecutedInstructions
		submitToNode(s, 3, old)
		s.RunFor(baseTimeout)
		requireEqual(s, "the last sequence", s.GetLastExecuted(), last+1)
		requireEqual(s, "the number of executed instructions", s.GetStatus(3).ExecutedInstructions, expected)
		return replicas{3}
	})
}

func TestBareQuorumWithStaleMembersCommitsAtACheckpointBoundary(t *testing.T) {
	t.Parallel()
	const checkpointBlocks = 8
	for _, offset := range []protocol.Sequence{checkpointBlocks - 1, 0, 1} {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			runFaultScript(t, Config{Size: 7, CheckpointBlocks: checkpointBlocks}, func(s *Simulation) replicas {
				s.Isolate(5, 6)
				saveRequests(s, 1, 2*checkpointBlocks)
				for s.GetLastExecuted()%checkpointBlocks != offset {
					last := s.GetLastExecuted()
					s.Submit(0, 1)
					s.WaitUntil("a block executes", ConvergenceTimeout, func() bool { return s.GetLastExecuted() > last })
				}
				s.Isolate(1, 2)
				s.SaveRequest(0, ConvergenceTimeout)
				s.WaitForConvergence(ConvergenceTimeout, s.ListReplicas(1, 2)...)
				s.Heal()
				return replicas{5, 6}
			})
		})
	}
}
