package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

const near, distant = 10 * time.Millisecond, 90 * time.Millisecond

// peerState is how one of replicas 1 to 3 appears to replica 0. The zero value is silent.
type peerState struct {
	roundTrip, writeDelay time.Duration
	isNotVoting           bool
}

func newObservingTable() (*Table, func(time.Duration, [3]peerState)) {
	clock := &manualClock{now: time.Second}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(4))
	clock.now = time.Hour
	return table, func(duration time.Duration, states [3]peerState) {
		for end := clock.now + duration; clock.now < end; clock.now += table.committee.TickInterval() {
			for index, state := range states {
				if peer := protocol.MemberID(index + 1); state.roundTrip > 0 {
					table.RecordMessage(peer)
					table.RecordStatus(peer, &protocol.Status{Voting: !state.isNotVoting, WriteDelay: state.writeDelay, Echo: clock.now - state.roundTrip}, 0)
				}
			}
			table.Tick(0, 0)
		}
	}
}

func TestQuorumClockFollowsTheSlowestVoterThatAQuorumNeeds(t *testing.T) {
	healthy := peerState{roundTrip: near}
	for name, test := range map[string]struct {
		states    [3]peerState
		elapsedMs int64
	}{
		"healthy":               {[3]peerState{healthy, healthy, healthy}, 1000},
		"one false claim":       {[3]peerState{healthy, healthy, {roundTrip: time.Minute, writeDelay: time.Hour}}, 1000},
		"needed distant voter":  {[3]peerState{healthy, {}, {roundTrip: 125 * time.Millisecond}}, 333},
		"needed slow disk":      {[3]peerState{healthy, {}, {roundTrip: near, writeDelay: time.Second}}, 41},
		"near voter is syncing": {[3]peerState{healthy, {roundTrip: near, isNotVoting: true}, {roundTrip: 125 * time.Millisecond}}, 333},
		"no quorum votes":       {[3]peerState{healthy, {}, {roundTrip: near, isNotVoting: true}}, 0},
		"no quorum is heard":    {[3]peerState{healthy}, 0},
	} {
		table, runFor := newObservingTable()
		runFor(time.Second, [3]peerState{healthy, healthy, healthy})
		runFor(time.Second, test.states)
		start := table.QuorumClock().Now()
		runFor(time.Second, test.states)
		if actual := time.Duration(table.QuorumClock().Now() - start).Milliseconds(); actual != test.elapsedMs {
			t.Errorf("%s: the clock advanced by %d ms in a second, expected %d", name, actual, test.elapsedMs)
		}
	}
}

func TestDistanceFollowsALongerRouteWithinTenSeconds(t *testing.T) {
	table, runFor := newObservingTable()
	runFor(time.Second, [3]peerState{{roundTrip: near}, {roundTrip: near}})
	runFor(3*time.Second, [3]peerState{{roundTrip: distant}, {roundTrip: distant}})
	require.Equal(t, table.Timing().QueueingDelay(), distant-near)
	runFor(7*time.Second, [3]peerState{{roundTrip: distant}, {roundTrip: distant}})
	require.Equal(t, table.Timing().Distance(), distant)
}

func TestBackoffGrowsWhileFailuresRecurAndIsThenForgotten(t *testing.T) {
	var backoff Backoff
	now := time.Hour
	for _, step := range []struct{ pause, expected time.Duration }{{0, 1}, {0, 4}, {3, 16}, {0, 64}, {0, 64}, {512, 1}} {
		now += step.pause
		require.Equal(t, backoff.RecordFailure(now, 1), true)
		require.Equal(t, backoff.RecordFailure(now+step.expected-1, 1), false)
		now += step.expected
	}
}

func newEqualStates(roundTrip time.Duration) [3]peerState {
	return [3]peerState{{roundTrip: roundTrip}, {roundTrip: roundTrip}, {roundTrip: roundTrip}}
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
	for outage, expected := range map[time.Duration]time.Duration{time.Second: near, 3 * time.Second: distant, 20 * time.Second: distant} {
		table, runFor := newObservingTable()
		runFor(time.Second, newEqualStates(near))
		runFor(outage, newEqualStates(0))
		runFor(time.Second, newEqualStates(distant))
		require.Equal(t, table.timing.Distance(), expected)
	}
}
