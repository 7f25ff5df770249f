package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// A leader can stay inside every deadline and still hold each commit back, or keep the cluster busy with
// faulty origins so that deadlines restart. This file recognizes both by their effect: lasting long
// waits in many lanes, or of reported batches in any lane, while nothing that this replica can observe is saturated.
const (
	// throttledTimeouts is for how many timeouts the long waits must last.
	throttledTimeouts = 6
	// reportTicks, with reportRoundTrips, is the time that a correct leader needs to fetch, relay and commit a
	// reported batch.
	reportTicks      = 8
	reportRoundTrips = 5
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
	// lateness counts the timeouts for which some report has been older than a correct leader needs.
	lateness tokenbucket.Bucket
}

// getLatenessLimit allows reports to be late for a fifth of the time.
func (d *ThrottlingDetector) getLatenessLimit() tokenbucket.Limit {
	return tokenbucket.Limit{Rate: 0.2 / d.timing.ViewTimeout().Seconds(), Burst: throttledTimeouts - 1}
}

func (d *ThrottlingDetector) hasLateReport() bool {
	allowance := reportTicks*d.timing.TickInterval() + reportRoundTrips*(d.timing.RoundTrip()+d.timing.RoundTripExcess()+d.timing.WriteDelay())
	// An extended view allows for delays that nothing measures.
	threshold := d.clock.Now() - allowance - d.timing.GetDistanceAllowance() - (d.timing.ViewTimeout() - d.timing.NetworkTimeout())
	for origin := range d.lanes.lanes {
		if reports := d.lanes.lanes[origin].reports; len(reports) > 0 && reports[0].at < threshold {
			return true
		}
	}
	return false
}

// NewThrottlingDetector returns the detector of a view that starts now.
func NewThrottlingDetector(clock environment.Clock, timing *peers.Timing, lanes *Lanes) *ThrottlingDetector {
	return &ThrottlingDetector{clock: clock, timing: timing, lanes: lanes, viewStartedAt: clock.Now(), delayedAt: make([]time.Duration, len(lanes.lanes))}
}

// HandleCommit notes how long the batch of ref has waited. A fetched batch says nothing about that.
func (d *ThrottlingDetector) HandleCommit(ref *protocol.BatchRef) {
	if item := d.lanes.findItem(ref); item != nil && d.clock.Now()-max(item.receivedAt, d.viewStartedAt) > d.timing.ViewTimeout()/2+d.timing.GetDistanceAllowance() {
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

// Tick starts or ends a run of unexplained long waits. Late reports count only if isCurrent, which says that
// a quorum is voting and this replica has committed what it knows to be certified.
func (d *ThrottlingDetector) Tick(isCurrent bool) {
	isSaturated := d.timing.IsSaturated() || d.timing.WriteDelay() > d.timing.ViewTimeout()/8 || d.timing.RoundTrip()-d.timing.BaseRoundTrip() > queueingRoundTrip+d.timing.BaseRoundTrip()/4
	if isCurrent && !isSaturated && d.hasLateReport() {
		d.lateness.Take(d.clock.Now(), d.getLatenessLimit(), float64(d.timing.TickInterval())/float64(d.timing.ViewTimeout()))
	}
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
	if d.lateness.GetTokens(d.clock.Now(), d.getLatenessLimit()) < 0 {
		return true
	}
	return d.since > d.viewStartedAt && d.clock.Now()-d.since > throttledTimeouts*d.timing.ViewTimeout() &&
		d.hasDelayedLanes(d.timing.ViewTimeout()/4)
}
