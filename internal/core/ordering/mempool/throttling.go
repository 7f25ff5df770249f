package mempool

import "time"

// A leader can stay inside every deadline and still hold each commit back, or keep the cluster busy with
// faulty origins so that deadlines restart. This file recognizes both by their effect: lasting long
// waits in many lanes while nothing that this replica can observe is saturated.
const (
	// throttledTimeouts is for how many timeouts the long waits must last.
	throttledTimeouts = 6
	// saturatedWeight, committed within one timeout, is throughput that a throttling leader does not give.
	saturatedWeight = 4 * busyWeight
	// queueingRoundTrip is the excess over the base round trip that shows queues in links or CPUs.
	queueingRoundTrip = 3 * time.Millisecond
)

// throttling tracks long waits for commits in the current view.
type throttling struct {
	// delayedAt is when each lane last committed a batch after a long wait.
	delayedAt []time.Duration
	// since is when the current run of unexplained long waits began, or 0.
	since time.Duration
}

// recordWait notes how long item has waited for its commit.
func (p *Pool) recordWait(item *Item) {
	if p.Now()-max(item.receivedAt, p.viewStartedAt) > p.Timeout/2 {
		p.throttling.delayedAt[item.Origin] = p.Now()
	}
}

// hasDelayedLanes reports whether long waits ended within period in f+1 lanes. Fewer prove nothing, since
// a faulty origin can delay its own.
func (p *Pool) hasDelayedLanes(period time.Duration) bool {
	delayedCount := 0
	for _, at := range p.throttling.delayedAt {
		if at > p.viewStartedAt && p.Now()-at < period {
			delayedCount++
		}
	}
	return delayedCount >= p.Committee.WeakQuorum()
}

func (p *Pool) updateThrottling() {
	isSaturated := p.GetRecentWeight() >= saturatedWeight || p.WriteDelay > p.Timeout/8 || p.RoundTrip-p.BaseRoundTrip > queueingRoundTrip+p.BaseRoundTrip/4
	switch {
	case isSaturated || !p.hasDelayedLanes(2*p.Timeout):
		p.throttling.since = 0
	case p.throttling.since == 0:
		p.throttling.since = p.Now()
	}
}

// IsThrottled reports whether the leader has delayed commits for long with no sign of saturation, and
// still does.
func (p *Pool) IsThrottled() bool {
	return p.throttling.since > p.viewStartedAt && p.Now()-p.throttling.since > throttledTimeouts*p.Timeout &&
		p.hasDelayedLanes(p.Timeout/4)
}
