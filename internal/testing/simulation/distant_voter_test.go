package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
)

// A loss rate of 0.1 limits a simulated connection to 60 KB/s, about what CUBIC carries at 200 ms and 2% loss.
func TestDistantVoterFollowsANearQuorum(t *testing.T) {
	const distantVoter, sampleCount = 3, 100
	for name, route := range map[string]Route{
		"no loss":          {},
		"2% loss":          {PacketLossRate: 0.02},
		"2% loss with BBR": {PacketLossRate: 0.02, UsesBBR: true},
		"10% loss":         {PacketLossRate: 0.1},
	} {
		for _, isPrecise := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, precise time %t", name, isPrecise), func(t *testing.T) {
				config := Config{Size: 4, NeedsPreciseTime: isPrecise, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, ReplicasWithoutClients: replicas{distantVoter}}
				runSchedule(t, config, func(s *Simulation) {
					route.ExtraDelay = 100 * time.Millisecond
					s.SetRoute(route, distantVoter)
					repeatEvery(s, 2*time.Millisecond, func() { s.clients[0].submit(1, 60) })
					s.RunFor(5 * time.Second)
					votingCount := 0
					for range sampleCount {
						if s.RunFor(100 * time.Millisecond); s.GetStatus(distantVoter).Voting {
							votingCount++
						}
					}
					checkVotingShare := func(t testing.TB) {
						if votingCount <= sampleCount/2 {
							t.Errorf("replica %d votes in %d of %d samples, expected more than half", distantVoter, votingCount, sampleCount)
						}
					}
					if route.PacketLossRate < 0.1 {
						checkVotingShare(t)
					} else {
						knownbug.ExpectFailure(t, "R601", checkVotingShare)
					}
				})
			})
		}
	}
}
