package simulation

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// About every second seed fails, and any change to the messages selects others. The test ends at the first.
func TestBacklogOfALongSplitDrainsOnLinksOfThreeTimesTheLoad(t *testing.T) {
	const seedCount, drainTimeout = 24, 80 * time.Second
	t.Parallel()
	config, unsavedCount := newSkewedConfig(7, false), 0
	config.RetryTimeout, config.Resources = NoRetryTimeout, Resources{DownlinkRate: 10 * Megabit, TimeSlice: time.Millisecond}
	for ; config.Seed < seedCount && unsavedCount < config.ClientCount; config.Seed++ {
		_, err := Run(config, func(s *Simulation) {
			s.EnterFirstView()
			startLargeRequests(s, 3*Megabit)
			s.RunFor(4 * time.Second)
			s.Partition(replicas{0, 1}, replicas{5, 6})
			s.RunFor(40 * time.Second)
			s.Heal()
			for end := s.Now() + drainTimeout; s.Now() < end && s.CountUnsavedRequests() >= config.ClientCount; {
				s.RunFor(pollInterval)
			}
			unsavedCount = s.CountUnsavedRequests()
		})
		require.NoError(t, err)
	}
	knownbug.ExpectFailure(t, "R270", func(t testing.TB) {
		if unsavedCount >= config.ClientCount {
			t.Errorf("seed %d has %d unsaved requests after %v, expected under %d", config.Seed-1, unsavedCount, drainTimeout, config.ClientCount)
		}
	})
}
