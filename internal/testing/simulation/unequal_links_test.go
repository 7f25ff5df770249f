package simulation

import (
	"testing"
	"time"
)

func TestThirtyOneReplicasRecoverOverLinksWithUnequalDelayJitterAndLoss(t *testing.T) {
	for name, groups := range map[string][]replicas{"ten rejoin": {listRange(21, 10)}, "9-12-10 split": {listRange(0, 9), listRange(21, 10)}} {
		t.Run(name, func(t *testing.T) {
			config := Config{
				Size: 31, StateChunkCount: 16, StateChunkSize: 128 << 10, RetryTimeout: NoRetryTimeout,
				Network: Conditions{Delay: Latency{5 * time.Millisecond, 25 * time.Millisecond}},
			}
			runSchedule(t, config, func(s *Simulation) {
				for _, replica := range s.ListReplicas() {
					s.SetRoute(Route{ExtraDelay: time.Duration(replica%5) * 10 * time.Millisecond, PacketLossRate: float64(replica%3) * 0.005}, replica)
				}
				s.StartLoad(Load{Interval: Latency{50 * time.Millisecond, 150 * time.Millisecond}, Window: 16, MaxExtraInstructions: 16})
				s.RunFor(2 * time.Second)
				s.Partition(groups...)
				s.RunFor(8 * time.Second)
				s.Heal()
				healedAt := s.Now()
				s.SaveRequest(0, ConvergenceTimeout)
				s.RunFor(maxRejoinLag)
				s.WaitForRejoin(ConvergenceTimeout-(s.Now()-healedAt), s.ListReplicas()...)
			})
		})
	}
}
