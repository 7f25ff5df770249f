package peers

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
)

// newMeasuredTiming returns the timing of a replica with two peers at 10 ms and one at longestRoundTrip.
func newMeasuredTiming(longestRoundTrip time.Duration) *Timing {
	clock := &manualClock{}
	table := NewTable(environment.Runtime{Environment: clock}, 0, fixture.NewCommittee(4))
	for clock.now = time.Hour; clock.now < time.Hour+time.Second; clock.now += table.committee.TickInterval() {
		for index, roundTrip := range []time.Duration{10 * time.Millisecond, 10 * time.Millisecond, longestRoundTrip} {
			table.RecordMessage(protocol.MemberID(index + 1))
			table.RecordStatus(protocol.MemberID(index+1), &protocol.Status{Voting: true, Echo: clock.now - roundTrip})
		}
		table.Tick(0)
	}
	return table.Timing()
}

// requireGracePeriods lets one view expire for each of expectedPeriods, which are in milliseconds.
func requireGracePeriods(t *testing.T, timing *Timing, expectedPeriods ...time.Duration) {
	t.Helper()
	for index, expected := range expectedPeriods {
		if grace := timing.GetCommitTimeout() - timing.ViewTimeout(); grace != expected*time.Millisecond {
			t.Errorf("the grace period after %d expired views is %v, expected %d ms", index, grace, expected)
		}
		timing.RecordLeaderWait(timing.GetCommitTimeout() + 1)
		timing.EnterView(1)
	}
}

func TestGracePeriodCoversTheMostDistantVoter(t *testing.T) {
	requireGracePeriods(t, newMeasuredTiming(60*time.Millisecond), 200)
}

func TestFalseDistanceExtendsTwoViewsUntilOneSucceeds(t *testing.T) {
	timing := newMeasuredTiming(time.Minute)
	requireGracePeriods(t, timing, 250, 250, 0, 0)
	timing.RecordSuccessfulView()
	requireGracePeriods(t, timing, 250)
}

func TestReplacingALeaderThatCommitsExtendsTheNextView(t *testing.T) {
	timing := newMeasuredTiming(10 * time.Millisecond)
	requireGracePeriods(t, timing, 0, 0)
	timing.RecordSuccessfulView()
	timing.RecordCommit(1)
	requireGracePeriods(t, timing, 0, 250, 0)
}

func TestLeaderThatCommitsFullPipelinesGetsTheWholeGracePeriod(t *testing.T) {
	timing := newMeasuredTiming(10 * time.Millisecond)
	timing.RecordCommit(1 << 20)
	requireGracePeriods(t, timing, 250, 250, 0)
}
