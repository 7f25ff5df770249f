package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// The machines are equal, and each keeps up as a follower but not as the leader, so no view change helps.
func TestCorrectLeaderKeepsItsViewOnEquallySaturatedCores(t *testing.T) {
	runSchedule(t, Config{Size: 13, ClientCount: 13, RetryTimeout: time.Hour}, func(s *Simulation) {
		processor := Processor{MessageTime: 350 * time.Microsecond, StealShare: 0.5, Stall: Latency{time.Millisecond, 10 * time.Millisecond}}
		s.SetProcessor(processor, s.ListReplicas()...)
		repeatEvery(s, 50*time.Millisecond, func() {
			for _, origin := range s.ListReplicas() {
				s.Submit(protocol.KeyID(origin), origin)
			}
		})
		s.RunFor(5 * time.Second)
		knownbug.ExpectFailure(t, "R1304", func(t testing.TB) { require.Equal(t, s.GetStatus(0).EnteredView, 1) })
	})
}

// Slow log writes stand for the waits of a saturated leader.
func TestLeaderOfAnExtendedViewHandsOverOnlyForADegradationThatLeadingCannotExplain(t *testing.T) {
	const leader, origin, slowWrite = 1, 0, 300 * time.Millisecond
	for name, testCase := range map[string]struct {
		timeout, writeTime            time.Duration
		isSlowBefore, expectsHandover bool
	}{
		"ordinary view":        {timeout: baseTimeout, writeTime: slowWrite, expectsHandover: true},
		"extended view":        {timeout: 8 * baseTimeout, writeTime: slowWrite},
		"slow before the view": {timeout: 8 * baseTimeout, writeTime: slowWrite, isSlowBefore: true, expectsHandover: true},
		"stalled disk":         {timeout: 8 * baseTimeout, writeTime: time.Hour, expectsHandover: true},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, RetryTimeout: time.Hour}, func(s *Simulation) {
				slowDownLeader := func() {
					s.SetQueueLatency(leader, environment.QueueLog, Latency{testCase.writeTime, testCase.writeTime})
				}
				if testCase.isSlowBefore {
					slowDownLeader()
				}
				lostVotes := s.Drop(MatchKinds(protocol.KindVote))
				repeatEvery(s, baseTimeout/5, func() { s.Submit(0, origin) })
				waitForExtendedView(s, leader, leader, testCase.timeout)
				view := s.GetStatus(leader).EnteredView
				lostVotes.Remove()
				s.RunFor(baseTimeout / 5)
				slowDownLeader()
				s.RunFor(4 * baseTimeout)
				requireEqual(s, "whether the leader has handed over", s.GetStatus(origin).EnteredView > view, testCase.expectsHandover)
			})
		})
	}
}

func TestSuccessorOfADegradedLeaderKeepsItsViewForFiveMinutes(t *testing.T) {
	const origin, slowWrite, holdTime = 0, 300 * time.Millisecond, 5 * time.Minute
	runSchedule(t, Config{Size: 4, RetryTimeout: time.Hour}, func(s *Simulation) {
		repeatEvery(s, baseTimeout, func() { s.Submit(0, origin) })
		s.SetQueueLatency(1, environment.QueueLog, Latency{slowWrite, slowWrite})
		s.WaitUntil("the first leader hands over", 10*baseTimeout, func() bool { return s.GetStatus(origin).View == 2 })
		s.SetQueueLatency(1, environment.QueueLog, Latency{})
		s.RunFor(4 * baseTimeout)
		s.SetQueueLatency(2, environment.QueueLog, Latency{slowWrite, slowWrite})
		s.RunFor(holdTime - 6*baseTimeout)
		requireEqual(s, "the view", s.GetView(), 2)
		s.WaitUntil("its successor hands over", 10*baseTimeout, func() bool { return s.GetStatus(origin).View == 3 })
	})
}

// Saturated cores would delay the leader's log writes too.
func TestLeaderHandsOverForALossyLinkAfterOtherLeadersHaveFailed(t *testing.T) {
	const origin, leader = 0, 2
	for name, installView := range map[string]func(s *Simulation){
		"restarted predecessor": func(s *Simulation) {
			s.Kill(leader - 1)
			s.Start(leader - 1)
		},
		"extended view": func(s *Simulation) {
			lostVotes := s.Drop(MatchKinds(protocol.KindVote))
			waitForExtendedView(s, leader, leader, 8*baseTimeout)
			lostVotes.Remove()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, Config{Size: 4, RetryTimeout: time.Hour}, func(s *Simulation) {
				repeatEvery(s, 20*time.Millisecond, func() { s.Submit(0, origin) })
				s.RunFor(2 * baseTimeout)
				installView(s)
				s.RunFor(4 * baseTimeout)
				requireEqual(s, "the leader", s.GetLeader(), leader)
				view := s.GetStatus(origin).View
				s.SetRoute(Route{PacketLossRate: 0.03, UsesBBR: true}, leader)
				s.WaitUntil("the leader hands over", 10*baseTimeout, func() bool { return s.GetStatus(origin).View > view })
			})
		})
	}
}
