package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

// connectionState is what a test connection does at each sample.
type connectionState uint8

const (
	connectionSilent connectionState = iota
	// connectionTimely delivers complete messages, and connectionBacklogged parts of them.
	connectionTimely
	connectionBacklogged
)

// newReceivingTable returns a table, and a function that runs it with a state for each of its three peers.
func newReceivingTable() (*Table, func(time.Duration, ...connectionState)) {
	table, runFor := newObservingTable()
	var states []connectionState
	var receptions [4]reception
	table.SetReceptionSource(func(peer protocol.MemberID, class protocol.Class) (uint64, uint64) {
		if peer == 0 || class != protocol.ClassBatch {
			return 0, 0
		}
		r := &receptions[peer]
		if states[peer-1] != connectionSilent {
			r.size += 1000
		}
		if states[peer-1] == connectionTimely {
			r.drainedSize = r.size
		}
		return r.size, r.drainedSize
	})
	return table, func(duration time.Duration, next ...connectionState) {
		states = next
		runFor(duration, newEqualStates(near))
	}
}

func TestQueueAllowanceNeedsABacklogAtACorrectPeer(t *testing.T) {
	table, runFor := newReceivingTable()
	runFor(time.Second, connectionBacklogged, connectionTimely, connectionTimely)
	require.Equal(t, table.timing.GetQueueAllowance(time.Second), 0)

	runFor(time.Second, connectionBacklogged, connectionBacklogged, connectionTimely)
	require.Equal(t, table.timing.GetLinkBacklog(), time.Second)
	require.Equal(t, table.timing.GetQueueAllowance(time.Second).Round(100*time.Millisecond), time.Second)

	runFor(10*time.Second, connectionBacklogged, connectionBacklogged, connectionTimely)
	require.Equal(t, table.timing.GetQueueAllowance(time.Hour), maxQueueTimeouts*table.committee.BaseTimeout)
}

func TestWaitThatBeginsAfterABacklogGetsNoAllowance(t *testing.T) {
	for name, later := range map[string]connectionState{"drained": connectionTimely, "cut within a message": connectionSilent} {
		t.Run(name, func(t *testing.T) {
			table, runFor := newReceivingTable()
			runFor(3*time.Second, connectionBacklogged, connectionBacklogged, connectionBacklogged)
			runFor(400*time.Millisecond, connectionBacklogged, later, later)
			require.Equal(t, table.timing.GetLinkBacklog(), 0)
			require.Equal(t, table.timing.GetQueueAllowance(100*time.Millisecond), 0)
		})
	}
}
