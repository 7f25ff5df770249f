package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/memoryfs"
)

func TestLateProbeResponseDoesNotUndoARecovery(t *testing.T) {
	runScript(t, Config{Size: 7}, func(s *Simulation) {
		s.RunFor(baseTimeout)
		late := s.Hold(MatchKinds(protocol.KindProbeResponse).SentBy(0))
		s.ReplaceDisk(6, memoryfs.New())
		s.SetQueueLatency(6, environment.QueueLog, Latency{50 * time.Millisecond, 50 * time.Millisecond})
		s.Start(6)
		s.WaitUntil("replica 6 votes", ConvergenceTimeout, func() bool { return s.GetStatus(6).Voting })
		late.Remove()
		s.RunFor(2 * baseTimeout)
		requireEqual(s, "the number of recoveries", s.GetResult().RecoveryCount, 1)
	})
}

func TestStatusesBufferedDuringAPauseDoNotDelayTheRejoin(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		s.RunFor(baseTimeout)
		s.Pause(3)
		s.RunFor(time.Minute)
		s.SaveRequest(0, baseTimeout)
		// Only the stale statuses arrive at first, and the first requests are lost.
		fresh := s.Drop(MatchKinds(protocol.KindStatus, protocol.KindHeaderResponse).SentTo(3))
		s.Resume(3)
		s.SaveRequest(0, baseTimeout)
		s.RunFor(baseTimeout / 4)
		fresh.Remove()
		s.WaitForConvergence(4 * baseTimeout)
	})
}

func TestBatchPendingAtAFailoverIsAcknowledgedToTheNewLeader(t *testing.T) {
	config := Config{Size: 4, AdjustTuning: func(tuning *environment.Tuning) { tuning.ProposeEagerly = false }}
	runScript(t, config, func(s *Simulation) {
		// The next leader enters its view after the other replicas have acknowledged the batch to it.
		s.Delay(MatchKinds(protocol.KindSuspect).SentTo(2), 20*time.Millisecond)
		s.Kill(1)
		s.SaveRequest(0, baseTimeout/5)
	})
}

func TestReplayCrossesMoreBlocksThanHeadersFitInMemory(t *testing.T) {
	const blockCount = 19_000
	t.Parallel()
	config := Config{Size: 4, ClientCount: 1, CheckpointBlocks: 1 << 30, CheckpointBytes: 1 << 40, AdjustTuning: func(tuning *environment.Tuning) {
		tuning.BatchInterval, tuning.BlockInterval, tuning.PacingPercent = 0, 0, 0
	}}
	result, err := Run(config, func(s *Simulation) {
		s.WaitForVoting(time.Second)
		s.Kill(3)
		s.StartLoad(Load{Interval: Latency{time.Millisecond, time.Millisecond}, Window: 16})
		s.WaitUntil("enough blocks commit", 10*time.Minute, func() bool { return s.GetLastExecuted() >= blockCount })
		s.StopLoad()
		s.Drop(MatchKinds(protocol.KindCheckpointVote))
		s.Start(3)
		s.WaitForConvergence(ConvergenceTimeout)
	})
	if err != nil || result.Marks["header_waypoint"] == 0 {
		t.Fatalf("error %v and %d header waypoints, expected no error and at least one", err, result.Marks["header_waypoint"])
	}
}

func TestGrownViewTimeoutDoesNotDelayRepairOrProposals(t *testing.T) {
	runScript(t, Config{Size: 4}, func(s *Simulation) {
		commits := s.Drop(MatchPhase(protocol.PhaseCommit))
		s.Submit(0, 0)
		s.WaitUntil("the timeout has grown", 5*time.Minute, func() bool { return s.Now()%time.Second == 0 && s.GetStatus(3).TimeoutMs >= 4000 })
		commits.Remove()
		s.WaitForSavedRequests(ConvergenceTimeout)

		// Every peer is asked for the block, and every answer is lost.
		lost := s.Drop(MatchKinds(protocol.KindProposal, protocol.KindHeaderResponse).SentTo(0))
		if s.GetLeader() == 0 {
			changeLeader(s, 1, 2, 3)
		}
		s.SaveRequest(1, baseTimeout)
		s.RunFor(baseTimeout)
		lost.Remove()
		s.WaitForConvergence(4 * baseTimeout)
	})
}

func TestOverloadReplacesNoLeader(t *testing.T) {
	t.Parallel()
	for _, depth := range []int{1, 16} {
		config := Config{
			Size: 7, ClientCount: 3, CheckpointBytes: 1 << 30, Network: Conditions{Delay: Latency{18 * time.Millisecond, 20 * time.Millisecond}},
			AdjustTuning: func(tuning *environment.Tuning) { tuning.PipelineDepth = depth },
		}
		_, err := Run(config, func(s *Simulation) {
			s.EnterFirstView()
			s.StartLoad(Load{Interval: Latency{0, 6 * time.Millisecond}, Window: 100, MaxExtraInstructions: 999})
			s.RequireStableLeaders(3 * baseTimeout)
		})
		if err != nil {
			t.Errorf("pipeline depth %d: %v", depth, err)
		}
	}
}
