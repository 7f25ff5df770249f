package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// A leader can stay inside every deadline and still hold each commit back, or keep the cluster busy with
// faulty origins so that deadlines restart. This file recognizes both by their effect: lasting long
// waits in many lanes while nothing that this replica can observe is saturated.
const (
	// throttledTimeouts is for how many timeouts the long waits must last.
	throttledTimeouts = 6
	// saturatedWeight, committed within one timeout, is throughput that a throttling leader does not give.
	saturatedWeight = 4 * peers.BusyWeight
	// queueingRoundTrip is the excess over the base round trip that shows queues in links or CPUs.
	queueingRoundTrip = 3 * time.Millisecond
)

// ThrottlingDetector tracks long waits for commits in one view.
type ThrottlingDetector struct {
	clock  environment.Clock
	timing *peers.Timing
	lanes  *Lanes

	viewStartedAt time.Duration
	// delayedAt is when each lane last committed a batch after a long wait.
	delayedAt []time.Duration
	// since is when the current run of unexplained long waits began, or 0.
	since time.Duration
}

// NewThrottlingDetector returns the detector of a view that starts now.
func NewThrottlingDetector(clock environment.Clock, timing *peers.Timing, lanes *Lanes) *ThrottlingDetector {
	return &ThrottlingDetector{clock: clock, timing: timing, lanes: lanes, viewStartedAt: clock.Now(), delayedAt: make([]time.Duration, len(lanes.lanes))}
}

// HandleCommit notes how long the batch of ref has waited. A fetched batch says nothing about that.
func (d *ThrottlingDetector) HandleCommit(ref *protocol.BatchRef) {
	if item := d.lanes.findItem(ref); item != nil && d.clock.Now()-max(item.receivedAt, d.viewStartedAt) > d.timing.ViewTimeout()/2 {
		d.delayedAt[item.Origin] = d.clock.Now()
	}
}

// hasDelayedLanes reports whether long waits ended within period in f+1 lanes. Fewer prove nothing, since
// a faulty origin can delay its own.
func (d *ThrottlingDetector) hasDelayedLanes(period time.Duration) bool {
	delayedCount := 0
	for _, at := range d.delayedAt {
		if at > d.viewStartedAt && d.clock.Now()-at < period {
			delayedCount++
		}
	}
	return delayedCount >= d.lanes.committee.WeakQuorum()
}

// Tick starts or ends a run of unexplained long waits.
func (d *ThrottlingDetector) Tick() {
	isSaturated := d.timing.GetRecentWeight() >= saturatedWeight || d.timing.WriteDelay() > d.timing.ViewTimeout()/8 || d.timing.RoundTrip()-d.timing.BaseRoundTrip() > queueingRoundTrip+d.timing.BaseRoundTrip()/4
	switch {
	case isSaturated || !d.hasDelayedLanes(2*d.timing.ViewTimeout()):
		d.since = 0
	case d.since == 0:
		d.since = d.clock.Now()
	}
}

// IsThrottled reports whether the leader has delayed commits for long with no sign of saturation, and
// still does.
func (d *ThrottlingDetector) IsThrottled() bool {
	return d.since > d.viewStartedAt && d.clock.Now()-d.since > throttledTimeouts*d.timing.ViewTimeout() &&
		d.hasDelayedLanes(d.timing.ViewTimeout()/4)
}
