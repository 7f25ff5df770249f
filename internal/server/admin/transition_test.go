package admin

import (
	"testing"

	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
)

// sampleStatus makes the monitor see status, and returns what it computes before it takes the next sample.
func sampleStatus(monitor *Monitor, sequence uint64, change func(*Status)) Status {
	monitor.getRawStatus = func() Status {
		status := newHealthyStatus(sequence)
		change(&status)
		return status
	}
	computed := monitor.GetStatus()
	monitor.recordSample()
	monitor.recordProgress(new(monitor.GetStatus()))
	return computed
}

func TestCommitsBeforeAHaltDoNotShowThatPaymentsSettle(t *testing.T) {
	monitor := newTestMonitor(func(*Status) {})
	loseQuorum := func(s *Status) { disconnectFrom(s, 4, true) }
	require.Equal(t, sampleStatus(monitor, 1200, func(*Status) {}).Settlement, SettlementRunning)
	for _, sequence := range []uint64{1210, 1211, 1211, 1211} {
		require.Equal(t, sampleStatus(monitor, sequence, loseQuorum).Settlement, SettlementUnknown)
	}
	require.Equal(t, sampleStatus(monitor, 1212, loseQuorum).Settlement, SettlementRunning)
}

func TestHaltEndsOnlyWithALeader(t *testing.T) {
	monitor := NewMonitor(nil, testWindow)
	monitor.SetClientOrdering(query.OrderingHalted)
	require.Equal(t, sampleStatus(monitor, 1000, func(s *Status) { disconnectFrom(s, 4, true) }).Settlement, SettlementHalted)
	electing := sampleStatus(monitor, 1000, func(s *Status) { s.State = StateViewChange })
	require.Equal(t, electing.Settlement, SettlementHalted)
	for range formingSampleCount - 1 {
		status := sampleStatus(monitor, 1000, func(*Status) {})
		require.Equal(t, status.Settlement, SettlementRunning)
		require.Equal(t, status.IsQuorumForming, true)
	}
	require.Equal(t, sampleStatus(monitor, 1000, func(*Status) {}).IsQuorumForming, false)
}
