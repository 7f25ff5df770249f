package simulation

import (
	"slices"
	"testing"
	"time"
)

func TestDetourThroughACorrectRelayCausesNoFetch(t *testing.T) {
	for name, sites := range map[string][]replicas{
		"origin beside the leader": {{0, 1, 2, 3, 4, 5, 15}, {6, 7, 8}, {9, 10, 11, 12, 13, 14}},
		"origin near the leader":   {{0, 1, 2, 3, 4, 5}, {6, 7, 8, 15}, {9, 10, 11, 12, 13, 14}},
	} {
		t.Run(name, func(t *testing.T) {
			runSchedule(t, newSkewedConfig(16, false), func(s *Simulation) {
				s.SetConditions(Conditions{Delay: Latency{time.Millisecond, 2 * time.Millisecond}})
				applySiteDelays(s, sites, [][]time.Duration{{0, 6, 32}, {6, 0, 32}, {32, 32, 0}})
				s.RunFor(time.Second)
				runSkewedLoad(s, 1500*time.Millisecond)
				requireEqual(s, "the number of missed batches", countMarks(s, "relay_missed_a_voter"), 0)
			})
		})
	}
}

// BenchmarkLeaderPlacement gives the first view to each kind of site, and measures the latency 10 s later.
func BenchmarkLeaderPlacement(b *testing.B) {
	roundTrips := [][]time.Duration{{0, 12, 24, 32, 80}, {12, 0, 18, 28, 86}, {24, 18, 0, 22, 94}, {32, 28, 22, 0, 100}, {80, 86, 94, 100, 0}}
	for name, leaderIndex := range map[string]int{"central": 1, "peripheral": 25, "distant": 30} {
		b.Run(name, func(b *testing.B) {
			config := newSkewedConfig(31, false)
			config.Network.Delay = Latency{time.Millisecond, 2 * time.Millisecond}
			for b.Loop() {
				if _, err := Run(config, func(s *Simulation) {
					order := s.ListReplicas(1)
					slices.Reverse(order)
					order = slices.Insert(order, leaderIndex, 1)
					applySiteDelays(s, []replicas{order[:10], order[10:19], order[19:25], order[25:29], order[29:]}, roundTrips)
					s.EnterFirstView()
					s.RunFor(8 * time.Second)
					runSkewedLoad(s, time.Second)
					latencies, _ := runSkewedLoad(s, time.Second)
					b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
					b.ReportMetric(float64(s.GetView()), "view")
				}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
