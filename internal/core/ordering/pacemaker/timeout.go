package pacemaker

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
)

const (
	// roundTripsPerTimeout leaves room for the four round trips from a batch to its commit, and for
	// TCP retransmissions among them.
	roundTripsPerTimeout = 12
	// A view has succeeded once it has lasted this many timeouts with no expired deadline, by which
	// time everything pending at its start has been ordered.
	timeoutsUntilSuccess = 3
	// timeoutsUntilShrink is the length of the period without a long wait after which the timeout halves.
	timeoutsUntilShrink = 10
	// maxDoublings only prevents overflow: it allows timeouts of days.
	maxDoublings = 20
)

// timeoutPolicy sets the view timeout. It grows only after f+1 consecutive failed views, one of which
// had a correct leader, so f bad leaders in a row cost f base timeouts.
type timeoutPolicy struct {
	*environment.Context
	doublings       int
	failedViewCount int
	shortWaitsSince time.Duration
}

func (t *timeoutPolicy) recordFailedView() {
	t.shortWaitsSince = t.Now()
	if t.failedViewCount++; t.failedViewCount > t.Committee.MaxFaulty() {
		t.Mark("timeout_doubled")
		t.failedViewCount, t.doublings = 0, min(t.doublings+1, maxDoublings)
	}
}

// update takes the longest current wait for the leader.
func (t *timeoutPolicy) update(wait time.Duration) {
	if wait > t.Timeout/4 {
		t.shortWaitsSince = t.Now()
	}
	if t.doublings > 0 && t.Now()-t.shortWaitsSince > timeoutsUntilShrink*t.Timeout {
		t.Mark("timeout_halved")
		t.doublings--
		t.shortWaitsSince = t.Now()
	}
	t.NetworkTimeout = max(t.Committee.BaseTimeout, roundTripsPerTimeout*t.RoundTrip)
	t.Timeout = t.NetworkTimeout << t.doublings
}
