package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

func TestRouteDelaysBothDirectionsOfOneMachine(t *testing.T) {
	runSchedule(t, Config{Size: 4, Network: Conditions{Delay: Latency{time.Millisecond, time.Millisecond}}}, func(s *Simulation) {
		s.SetRoute(Route{ExtraDelay: 30 * time.Millisecond}, 0)
		for _, test := range []struct {
			from, to protocol.MemberID
			expected time.Duration
		}{{0, 2, 31 * time.Millisecond}, {2, 0, 31 * time.Millisecond}, {2, 3, time.Millisecond}} {
			start := s.Now()
			injectMegabytes(s, test.from, test.to, 1)
			waitForMegabytes(s, test.to, 1)
			requireEqual(s, "the delay", s.Now()-start, test.expected)
		}
	})
}

func TestPacketLossSlowsAConnectionAndLosesNoMessage(t *testing.T) {
	const delay, megabyteCount = 5 * time.Millisecond, 60
	runSchedule(t, Config{Size: 4, Network: Conditions{Delay: Latency{delay, delay}}}, func(s *Simulation) {
		route, start := Route{PacketLossRate: 0.1}, s.Now()
		s.SetRoute(route, 0)
		injectMegabytes(s, 2, 0, megabyteCount)
		s.WaitUntil("the messages arrive", time.Hour, func() bool { return s.GetReceivedBytes(0, protocol.KindChunkResponse) >= megabyteCount*megabyte })
		actual, expected := megabyteCount*megabyte/(s.Now()-start).Seconds(), route.GetConnectionRate(2*delay)
		if actual < 0.8*expected || actual > 1.2*expected {
			s.Failf("the connection carried %.0f bytes per second, expected about %.0f", actual, expected)
		}
	})
}
