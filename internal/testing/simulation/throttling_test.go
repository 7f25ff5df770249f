package simulation

import (
	"testing"
	"time"
)

func TestLeaderThatStaysJustInsideTheDeadlineIsReplaced(t *testing.T) {
	config := Config{Size: 4, ClientCount: 4, Byzantine: listByzantine([]string{"slow-leader"}, 1)}
	runScript(t, config, func(s *Simulation) {
		s.StartLoad(Load{Interval: Latency{0, 40 * time.Millisecond}, Window: 50})
		s.RunFor(4 * baseTimeout)
		if view := s.GetView(); view != 1 {
			s.Failf("the view is %d, expected the slow leader to meet every deadline of view 1", view)
		}
		s.WaitUntil("the slow leader is replaced", 5*baseTimeout, func() bool { return s.GetView() > 1 })
		s.RequireStableLeaders(10 * baseTimeout)
	})
}
