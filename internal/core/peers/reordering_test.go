package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStatusThatALaterOneHasOvertakenGivesNoRoundTrip(t *testing.T) {
	clock := &manualClock{now: time.Second}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(4))
	clock.now += time.Minute
	receiveStatus := func(sentAt, roundTrip time.Duration) time.Duration {
		table.RecordStatus(1, &protocol.Status{SentAt: sentAt, Echo: clock.now - roundTrip}, 0)
		return table.peers[1].roundTrip.GetMean()
	}
	require.Equal(t, receiveStatus(5*time.Second, 2*time.Millisecond), 2*time.Millisecond)
	require.Equal(t, receiveStatus(3*time.Second, 2*time.Second), 2*time.Millisecond)
	require.Equal(t, receiveStatus(4*time.Second, time.Second), 2*time.Millisecond)
	require.Equal(t, receiveStatus(6*time.Second, 398*time.Millisecond), 200*time.Millisecond)
}
