package simulation

import (
	"testing"
	"time"
)

// The near quorum commits 100 blocks in each round trip of the distant voter.
func TestDistantVoterFollowsANearQuorum(t *testing.T) {
	const distantVoter, sampleCount = 3, 100
	for name, lossRate := range map[string]float64{"no loss": 0, "2% loss": 0.02} {
		t.Run(name, func(t *testing.T) {
			config := Config{Size: 4, CheckpointBlocks: 1 << 20, CheckpointBytes: 1 << 30, ReplicasWithoutClients: replicas{distantVoter}}
			runSchedule(t, config, func(s *Simulation) {
				s.SetRoute(Route{ExtraDelay: 100 * time.Millisecond, PacketLossRate: lossRate, UsesBBR: true}, distantVoter)
				repeatEvery(s, 2*time.Millisecond, func() { s.clients[0].submit(1, 60) })
				s.RunFor(5 * time.Second)
				votingCount := 0
				for range sampleCount {
					if s.RunFor(100 * time.Millisecond); s.GetStatus(distantVoter).Voting {
						votingCount++
					}
				}
				if votingCount <= sampleCount/2 {
					t.Errorf("replica %d votes in %d of %d samples, expected more than half", distantVoter, votingCount, sampleCount)
				}
			})
		})
	}
}
