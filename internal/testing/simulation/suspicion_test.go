package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// triggerSuspect cuts the messages from leader 1 to follower until follower sends SUSPECT.
func triggerSuspect(s *Simulation, follower protocol.MemberID) {
	suspects := s.Record(MatchKinds(protocol.KindSuspect).SentBy(follower))
	s.CutOneWay(replicas{1}, replicas{follower})
	waitForMessage[*protocol.Suspect](s, 2*baseTimeout, suspects)
	s.Heal()
}

func broadcastSuspect(s *Simulation, view protocol.View, byzantineReplicas ...protocol.MemberID) {
	for _, byzantineReplica := range byzantineReplicas {
		for _, receiver := range s.ListReplicas(byzantineReplica) {
			s.Inject(byzantineReplica, receiver, s.GetIdentity(byzantineReplica).NewSuspect(view))
		}
	}
}

func TestLoneSuspecterKeepsVoting(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		triggerSuspect(s, 3)
		s.Kill(2)
		s.SaveRequest(0, baseTimeout)
		requireView(s, 1, 0, 1, 3)
	})
}

func TestFaultyMinorityCannotChangeTheView(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		suspects := s.Record(MatchKinds(protocol.KindSuspect).SentBy(s.ListCorrectReplicas()...))
		broadcastSuspect(s, 1000, 5, 6)
		s.RunFor(4 * baseTimeout)
		requireEqual(s, "the number of SUSPECTs from correct replicas", len(suspects.Matched), 0)
		requireView(s, 1, s.ListCorrectReplicas()...)
	})
}

func TestReplicasJoinTheWeakQuorumsLowestSuspect(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(5, 6)}, func(s *Simulation) {
		triggerSuspect(s, 4)
		s.FreezeViewTimers(true)
		broadcastSuspect(s, 1000, 5, 6)
		s.RunFor(4 * baseTimeout)
		requireView(s, 2, s.ListCorrectReplicas()...)
	})
}

func TestSuspectIsResentAfterLoss(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		lost := s.Drop(MatchKinds(protocol.KindSuspect))
		s.Crash(1)
		s.RunFor(4 * baseTimeout)
		requireView(s, 1, 0, 2, 3)
		s.FreezeViewTimers(true)
		lost.Remove()
		waitForView(s, baseTimeout/2, 2, 0, 2, 3)
	})
}

func TestSilentLeaderIsReplacedAfterOneTimeout(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Pause(1)
		s.RunFor(baseTimeout * 3 / 4)
		requireView(s, 1, 0, 2, 3)
		waitForView(s, baseTimeout, 2, 0, 2, 3)
		s.Resume(1)
		s.RequireRecovery(1)
	})
}

func TestFrozenTimersKeepASilentLeader(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Pause(1)
		s.Submit(0, 0)
		s.RunFor(20 * baseTimeout)
		requireView(s, 1, 0, 2, 3)
	})
}

func TestKilledLeaderIsReplacedWithoutATimer(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Kill(1)
		s.SaveRequest(0, 100*time.Millisecond)
		requireView(s, 2, 0, 2, 3)
	})
}

func TestStoppingLeaderHandsOverBeforeItExits(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		s.Shutdown(1, nil)
		s.WaitUntil("the leader has stopped", 100*time.Millisecond, func() bool { return !s.IsRunning(1) })
		requireView(s, 2, 2)
	})
}

func TestRestartedLeaderHandsOverInsteadOfProposing(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.FreezeViewTimers(true)
		proposals := s.Record(MatchKinds(protocol.KindProposal).SentBy(1))
		s.Crash(1)
		s.Start(1)
		s.SaveRequest(0, baseTimeout)
		requireEqual(s, "the view", s.GetView(), 2)
		requireEqual(s, "the number of proposals after the restart", len(proposals.Matched), 0)
	})
}

func TestLeaderThatCannotReceiveIsReplaced(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.CutOneWay(s.ListReplicas(1), replicas{1})
		waitForView(s, 2*baseTimeout, 2, s.ListReplicas(1)...)
		s.Heal()
		s.RequireRecovery(1)
	})
}

func TestLeaderThatDoesNotProposeIsReplaced(t *testing.T) {
	runScript(t, Config{Size: 4, Byzantine: listScriptedByzantine(1)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindProposal, protocol.KindSuspect).SentBy(1))
		s.RunFor(4 * baseTimeout)
		requireView(s, 1, 0, 2, 3)
		s.SaveRequest(0, 2*baseTimeout)
		requireEqual(s, "the view", s.GetView(), 2)
	})
}

func TestViewThatNeverStartsIsLeft(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listScriptedByzantine(2)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindNewView, protocol.KindSuspect).SentBy(2))
		s.Kill(1)
		waitForView(s, 2*baseTimeout, 3, s.ListCorrectReplicas()...)
		requireView(s, 3, s.ListCorrectReplicas()...)
	})
}

func TestCutOffReplicaReturnsWithoutASuspect(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		suspects := s.Record(MatchKinds(protocol.KindSuspect))
		s.StartLoad(lightLoad)
		s.RunFor(baseTimeout)
		s.Isolate(3)
		s.RunFor(10 * baseTimeout)
		s.Heal()
		s.RunFor(2 * baseTimeout)
		s.Pause(2)
		s.RunFor(10 * baseTimeout)
		s.Resume(2)
		s.RunFor(2 * baseTimeout)
		requireEqual(s, "the number of SUSPECTs", len(suspects.Matched), 0)
		s.RequireRecovery(2, 3)
	})
}

func TestTenDeadLeadersAreSkippedInOneStep(t *testing.T) {
	runScript(t, Config{Size: 31}, func(s *Simulation) {
		s.Crash(listRange(1, 10)...)
		s.SaveRequest(0, 2*baseTimeout)
		requireEqual(s, "the view", s.GetView(), 11)
		requireEqual(s, "the number of view changes", s.GetResult().ViewChangeCount, 1)
	})
}

func TestTimeoutDoesNotGrowForFaultyLeadersAlone(t *testing.T) {
	runScript(t, Config{Size: 13, Byzantine: listByzantine([]string{"mute-leader"}, 2, 3, 4)}, func(s *Simulation) {
		s.Crash(1)
		s.SaveRequest(0, 6*baseTimeout)
		requireEqual(s, "the view", s.GetView(), 5)
		requireEqual(s, "the number of doublings", s.GetResult().Marks["timeout_doubled"], 0)
	})
}

func TestTimeoutGrowsOnSlowDisksAndShrinksAfterwards(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		for _, replica := range s.ListReplicas() {
			s.SetQueueLatency(replica, environment.QueueLog, Latency{baseTimeout, baseTimeout})
		}
		s.StartLoad(lightLoad)
		s.RunFor(time.Minute)
		view, savedCount := s.GetView(), s.GetResult().SavedCount
		s.RunFor(30 * time.Second)
		if s.GetView() != view || s.GetResult().SavedCount == savedCount {
			s.Failf("after a minute of slow disks, the view went from %d to %d and %d requests were saved",
				view, s.GetView(), s.GetResult().SavedCount-savedCount)
		}
		for _, replica := range s.ListReplicas() {
			s.ResetQueueLatencies(replica)
		}
		s.StopLoad()
		s.RunFor(3 * time.Minute)
		requireEqual(s, "the timeout in ms", s.GetStatus(0).TimeoutMs, float64(baseTimeout.Milliseconds()))
	})
}

func TestSlowDisksThatEveryQuorumNeedsCauseNoSuspicionOfTheLeader(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		for _, replica := range listRange(4, 3) {
			s.SetQueueLatency(replica, environment.QueueLog, Latency{2 * baseTimeout, 2 * baseTimeout})
		}
		s.StartLoad(lightLoad)
		s.RequireStableLeaders(20 * time.Second)
		if s.GetResult().SavedCount == 0 {
			s.Failf("no request was saved")
		}
	})
}

func TestFalseClaimsOfSlowDisksDoNotProtectALeader(t *testing.T) {
	runScript(t, Config{Size: 7, Byzantine: listByzantine([]string{"false-status"}, 1, 6)}, func(s *Simulation) {
		s.Drop(MatchKinds(protocol.KindProposal).SentBy(1))
		s.SaveRequest(0, 2*baseTimeout)
	})
}

func TestTimeoutCoversALongRoundTrip(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.SetConditions(Conditions{Delay: Latency{200 * time.Millisecond, 220 * time.Millisecond}})
		s.RunFor(4 * baseTimeout)
		view := s.GetView()
		s.StartLoad(lightLoad)
		s.RunFor(20 * time.Second)
		s.StopLoad()
		s.WaitForSavedRequests(ConvergenceTimeout)
		requireEqual(s, "the view", s.GetView(), view)
	})
}

// The refusals arrive before the followers reach a quorum, so they do not count.
func TestLeaderThatStopsAtTheEndOfASplitIsReplacedForItsSilence(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.Partition(replicas{0, 3})
		s.RunFor(baseTimeout * 7 / 10)
		redials := s.Drop(Match{})
		s.Heal()
		s.Kill(1)
		s.RunFor(baseTimeout / 5)
		redials.Remove()
		s.SaveRequest(3, 2*baseTimeout)
		requireView(s, 2, 0, 2, 3)
	})
}
