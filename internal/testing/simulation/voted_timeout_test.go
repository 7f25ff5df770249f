package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
)

func TestVotedBaseTimeoutLimitsTheConfiguredIntervals(t *testing.T) {
	config := Config{Size: 4, AdjustTuning: func(tuning *environment.Tuning) {
		tuning.BatchInterval, tuning.BlockInterval = baseTimeout/2, baseTimeout/2
	}}
	runSchedule(t, config, func(s *Simulation) {
		next := s.NewSuccessor()
		next.BaseTimeout, next.StatusInterval = next.BaseTimeout/10, next.StatusInterval/10
		s.RequestChange(next)
		s.WaitForChange(time.Minute)
		first := s.GetLastExecuted()
		s.StartLoad(Load{Interval: Latency{5 * time.Millisecond, 10 * time.Millisecond}, Window: 4})
		s.RunFor(4 * baseTimeout)
		if count := s.GetLastExecuted() - first; count < 40 {
			s.Failf("%d blocks were executed in %v, expected at least 40", count, 4*baseTimeout)
		}
	})
}
