package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func TestOwnWindowFollowsTheRateAndCoversHeldBatches(t *testing.T) {
	table, runFor := newObservingTable()
	timing, laneWeight := table.Timing(), int(table.committee.LaneWeight)
	require.Equal(t, timing.GetOwnWindowFactor(), 1)
	timing.RecordOwnCommit(2 * laneWeight)
	require.Equal(t, timing.GetOwnWindowFactor(), 2)
	timing.RecordOwnCommit(100 * laneWeight)
	require.Equal(t, timing.GetOwnWindowFactor(), maxWindowFactor)
	require.Equal(t, timing.GetLaneWeight(), laneWeight)

	timing.SetOwnHeldWeight(4 * laneWeight)
	runFor(time.Second, [3]peerState{})
	require.Equal(t, timing.GetOwnWindowFactor(), 3)
	timing.SetOwnHeldWeight(laneWeight * 3 / 2)
	require.Equal(t, timing.GetOwnWindowFactor(), 1)
}

func TestLoadIntervalFollowsTheRateAndTheLoadShare(t *testing.T) {
	const standardWeight = 2_300_000
	for _, test := range []struct {
		voterCount, weight int
		share              float64
		expected           time.Duration
	}{
		{31, standardWeight, 1, 0},
		{31, 10 << 20, 1, 20 * time.Millisecond},
		{31, 60 << 20, 1, maxLoadInterval},
		{4, 60 << 20, 1, 6 * time.Millisecond},
		{4, standardWeight, 0, maxLoadInterval},
	} {
		timing := newLagModel(test.voterCount).table.Timing()
		timing.RecordCommit(test.weight)
		timing.loadShare = test.share
		if actual := timing.GetLoadInterval(); actual != test.expected {
			t.Errorf("%+v: the interval is %s", test, actual)
		}
	}
}
