package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/testing/require"
)

func newEqualStates(roundTrip time.Duration) [3]peerState {
	return [3]peerState{{roundTrip: roundTrip}, {roundTrip: roundTrip}, {roundTrip: roundTrip}}
}

func TestQueueAllowanceNeedsASlowCorrectPeerAndEndsWithTimelyBatches(t *testing.T) {
	const faultyPeer, correctPeer = 1, 2
	table, runFor := newObservingTable()
	states, tick := newEqualStates(near), table.timing.TickInterval()
	runFor(5*time.Second, states)
	table.RecordPayloadDelay(faultyPeer, time.Hour)
	table.RecordLaneRequest(faultyPeer)
	runFor(400*time.Millisecond, states)
	require.Equal(t, table.timing.GetQueueAllowance(), 0)

	table.RecordLaneRequest(correctPeer)
	runFor(time.Second, states)
	table.RecordLaneResponse(correctPeer)
	runFor(tick, states)
	require.Equal(t, table.timing.GetQueueAllowance().Round(time.Second/2), 2*time.Second)

	table.RecordTimelyPayload(correctPeer, fadeSize)
	runFor(tick, states)
	require.Equal(t, table.timing.GetQueueAllowance(), 0)
}

func TestLostLaneRequestsLeaveNoQueueAllowance(t *testing.T) {
	table, runFor := newObservingTable()
	runFor(time.Second, newEqualStates(near))
	table.RecordLaneRequest(1)
	table.RecordLaneRequest(2)
	runFor(table.timing.NetworkTimeout()+table.timing.StatusInterval(), newEqualStates(near))
	require.Equal(t, table.timing.GetQueueAllowance(), 0)
	require.Equal(t, table.GetLaneResponseWait(1), 0)
}

func TestCommitRateDoesNotGrowWithTheRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{near, 250 * time.Millisecond} {
		table, runFor := newObservingTable()
		for range 50 {
			table.timing.RecordCommit(1000)
			runFor(100*time.Millisecond, newEqualStates(roundTrip))
		}
		require.Equal(t, table.timing.GetWeightPerBaseTimeout(), 5000)
	}
}

func TestDistanceFollowsALongerRouteAfterAnOutage(t *testing.T) {
	table, runFor := newObservingTable()
	runFor(time.Second, newEqualStates(near))
	runFor(20*time.Second, newEqualStates(0))
	runFor(time.Second, newEqualStates(distant))
	require.Equal(t, table.timing.Distance(), distant)
}
