package dispatch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestMedianIgnoresAStallAndFollowsALastingChange(t *testing.T) {
	var duration medianDuration
	require.Equal(t, duration.getMedian(), 0)
	for range medianSampleCount {
		duration.addSample(3 * millisecond)
		require.Equal(t, duration.getMedian(), 3*millisecond)
	}
	for range medianSampleCount / 2 {
		duration.addSample(time.Second)
		require.Equal(t, duration.getMedian(), 3*millisecond)
	}
	duration.addSample(time.Second)
	require.Equal(t, duration.getMedian(), time.Second)
}
