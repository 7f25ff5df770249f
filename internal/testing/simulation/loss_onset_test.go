package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// If the limit on silence is below a retransmission timeout, about every seventh seed fails. The test ends at the first.
func TestOnsetOfPacketLossReplacesNoLeader(t *testing.T) {
	const seedCount = 100
	t.Parallel()
	config, view := newSkewedConfig(7, false), protocol.View(1)
	for ; config.Seed < seedCount && view == 1; config.Seed++ {
		_, err := Run(config, func(s *Simulation) {
			s.EnterFirstView()
			s.StartLoad(Load{Interval: Latency{0, 140 * time.Millisecond}, Window: 16, PaddingSize: 8000})
			s.RunFor(time.Second)
			s.SetRoute(Route{PacketLossRate: 0.1}, s.ListReplicas()...)
			s.RunFor(3 * time.Second)
			view = s.GetView()
		})
		require.NoError(t, err)
	}
	if view != 1 {
		t.Errorf("seed %d ended in view %d, expected 1", config.Seed-1, view)
	}
}

// runLeaderStall holds every message from the leader to f+1 followers for stall, at several phases of their
// statuses, and returns the view after that.
func runLeaderStall(s *Simulation, stall time.Duration) protocol.View {
	s.StartLoad(Load{Interval: Latency{0, 10 * time.Millisecond}, Window: 16})
	for phase := range time.Duration(protocol.TicksPerStatus) {
		s.RunFor(baseTimeout + phase*s.Committee.TickInterval())
		held := s.Hold(Match{}.SentBy(1).SentTo(2, 3))
		s.RunFor(stall)
		held.Remove()
	}
	s.SaveRequest(0, baseTimeout)
	return s.GetView()
}

// At a round trip of 40 ms, a lost retransmission stalls a connection for 280 ms, and a second one for 480 ms more.
func TestOneRetransmissionTimeoutReplacesNoLeader(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		requireEqual(s, "the view", runLeaderStall(s, 280*time.Millisecond), 1)
	})
}

// Until the stall ends, f+1 followers receive exactly what they would from a leader that has crashed.
func TestTwoRetransmissionTimeoutsInARowCostOneViewChange(t *testing.T) {
	runSchedule(t, Config{Size: 4}, func(s *Simulation) {
		var requests []*Submission
		repeatEvery(s, 50*time.Millisecond, func() { requests = append(requests, s.Submit(0, 0)) })
		requireEqual(s, "the view", runLeaderStall(s, 760*time.Millisecond), 2)
		submitted := requests
		s.RunFor(time.Second)
		for _, request := range submitted {
			if !request.IsSaved() || request.SavedAt-request.SubmittedAt > time.Second {
				t.Errorf("the request from %v was saved at %v, expected a wait of at most 1s", request.SubmittedAt, request.SavedAt)
			}
		}
	})
}
