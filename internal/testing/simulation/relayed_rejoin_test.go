package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// startRelayedLoad submits 1.4 MB/s, half of it through origin 0, which needs relays for that.
func startRelayedLoad(s *Simulation) {
	for _, origin := range []int{0, 3 + s.random.IntN(s.config.Size-3)} {
		s.clients[origin].origin = protocol.MemberID(origin)
		s.clients[origin].submit(1, skewedRequestSize)
	}
	s.After(10*time.Millisecond, func() { startRelayedLoad(s) })
}

// measureLongestStall returns the longest time within duration in which replica commits no block.
func measureLongestStall(s *Simulation, replica protocol.MemberID, duration time.Duration) (longest time.Duration) {
	const step = 10 * time.Millisecond
	var current time.Duration
	for range duration / step {
		before := s.GetStatus(replica).LastCommitted
		s.RunFor(step)
		if current += step; s.GetStatus(replica).LastCommitted > before {
			current = 0
		}
		longest = max(longest, current)
	}
	return longest
}

func TestOvertakenRelayedBatchIsFetchedDuringBackfill(t *testing.T) {
	for name, dropInterval := range map[string]int{"one_in_50_lost": 50, "one_in_8_lost": 8} {
		t.Run(name, func(t *testing.T) {
			const rejoiner = 2
			config := newSkewedConfig(10, false)
			config.HasIncrementalSnapshots, config.CheckpointBytes = true, 4<<20
			runSchedule(t, config, func(s *Simulation) {
				s.SetResources(Resources{DownlinkRate: 24 * Megabit}, rejoiner)
				startRelayedLoad(s)
				s.RunFor(time.Second)
				s.Isolate(rejoiner)
				s.RunFor(5 * time.Second)
				s.Heal()
				s.WaitForRejoin(ConvergenceTimeout, rejoiner)
				forwardedCount := 0
				s.Drop(Match{To: replicas{rejoiner}, Predicate: func(envelope Envelope) bool {
					if batch, isBatch := envelope.Message.(*protocol.Batch); !isBatch || batch.Origin == envelope.From {
						return false
					}
					forwardedCount++
					return forwardedCount%dropInterval == 1
				}})
				if stall := measureLongestStall(s, rejoiner, 3*time.Second); stall > 300*time.Millisecond || forwardedCount == 0 {
					s.Failf("the rejoiner stalled for %v with %d forwarded batches, expected at most 300ms and some", stall, forwardedCount)
				}
			})
		})
	}
}
