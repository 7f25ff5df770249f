package pacemaker

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestBackoffNeedsMoreConsecutiveFailedViewsThanFaultyLeaders(t *testing.T) {
	const maxFaulty = 10
	var b backoff
	for _, step := range []struct {
		failedCount       int
		timelyDuration    time.Duration
		expectedDoublings int
	}{{10, time.Second, 0}, {10, time.Second, 0}, {11, 0, 1}, {100, 0, 7}, {0, 5100 * ms, 6}, {0, 31 * time.Second, 0}} {
		for range step.failedCount {
			b.recordObservation(observation{Timeout: timeout, Age: time.Second}, ms)
			b.recordFailedView(maxFaulty)
		}
		for range step.timelyDuration / ms {
			b.recordObservation(observation{Timeout: timeout}, ms)
		}
		require.Equal(t, b.doublings, step.expectedDoublings)
	}
}

func TestEveryVoterLeadsAnExtendedViewAndNoRunOfFaultyLeadersGetsTwo(t *testing.T) {
	for size := 4; size <= 40; size++ {
		committee := fixture.NewCommittee(size)
		period := computeExtensionPeriod(committee)
		leaders := map[protocol.MemberID]bool{}
		for index := range protocol.View(size) {
			leaders[committee.Leader(index*period)] = true
		}
		require.Equal(t, len(leaders), size)
		require.Equal(t, int(period) > committee.MaxFaulty(), true)
	}
}
