package simulation

import (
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
				placeAtSites(s, sites, [][]time.Duration{{0, 6, 32}, {6, 0, 32}, {32, 32, 0}})
				s.RunFor(time.Second)
				runSkewedLoad(s, 1500*time.Millisecond)
				requireEqual(s, "the number of missed batches", countMarks(s, "relay_missed_a_voter"), 0)
			})
		})
	}
}
