package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

func TestDeadlinesAllowForADistantVoterOnceANearOneIsSilent(t *testing.T) {
	clock := &manualClock{now: time.Second}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(4))
	const near, distant = 10 * time.Millisecond, 90 * time.Millisecond
	for _, step := range []struct {
		roundTrips map[protocol.MemberID]time.Duration
		expected   time.Duration
	}{
		{map[protocol.MemberID]time.Duration{1: near, 2: near, 3: distant}, near},
		{map[protocol.MemberID]time.Duration{2: near, 3: distant}, distant},
	} {
		for end := clock.now + table.committee.BaseTimeout; clock.now < end; clock.now += table.committee.TickInterval() {
			for peer, roundTrip := range step.roundTrips {
				table.RecordMessage(peer)
				table.RecordStatus(peer, &protocol.Status{Voting: true, Echo: clock.now - roundTrip})
			}
			table.Tick(0)
		}
		if allowed := table.Timing().RoundTrip() + table.Timing().RoundTripExcess(); allowed != step.expected {
			t.Errorf("with round trips %v the estimate is %v, expected %v", step.roundTrips, allowed, step.expected)
		}
	}
}
