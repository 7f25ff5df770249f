package simulation

import (
	"fmt"
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// runLongSplit reports whether the backlog of splitDuration drains within drainTimeout on links of three times the load.
func runLongSplit(t *testing.T, seed uint64, splitDuration, drainTimeout time.Duration) (isDrained bool) {
	config := newSkewedConfig(7, false)
	config.Seed, config.RetryTimeout, config.Resources = seed, NoRetryTimeout, Resources{DownlinkRate: 10 * Megabit, TimeSlice: time.Millisecond}
	_, err := Run(config, func(s *Simulation) {
		s.EnterFirstView()
		startLargeRequests(s, 3*Megabit)
		s.RunFor(4 * time.Second)
		s.Partition(replicas{0, 1}, replicas{5, 6})
		s.RunFor(splitDuration)
		s.Heal()
		for end := s.Now() + drainTimeout; s.Now() < end && !isDrained; isDrained = s.CountUnsavedRequests() < config.ClientCount {
			s.RunFor(pollInterval)
		}
	})
	require.NoError(t, err)
	return isDrained
}

// If origins keep the requests of sessions that have left them, about every second seed fails.
func TestBacklogOfALongSplitDrainsOnLinksOfThreeTimesTheLoad(t *testing.T) {
	const seedCount, drainTimeout = 24, 80 * time.Second
	t.Parallel()
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			if !runLongSplit(t, seed, 40*time.Second, drainTimeout) {
				t.Errorf("the backlog has not drained after %v", drainTimeout)
			}
		})
	}
}

// Any change to the messages selects other failing seeds. The test ends at the first.
func TestBacklogOfATwoMinuteSplitDrainsWithinTwoMinutes(t *testing.T) {
	const seedCount, duration = 32, 2 * time.Minute
	t.Parallel()
	var seed uint64
	for seed < seedCount && runLongSplit(t, seed, duration, duration) {
		seed++
	}
	knownbug.ExpectFailure(t, "R311", func(t testing.TB) {
		if seed < seedCount {
			t.Errorf("the backlog of seed %d has not drained after %v", seed, duration)
		}
	})
}
