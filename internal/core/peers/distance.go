package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// The policies in this file adapt the defaults, which suit one data center, to the measured base round
// trip. The measurements behind them are in journal/separate-machines.md.
const (
	// windowRoundTrip is the base round trip that adds one to the window factor.
	windowRoundTrip = 7 * time.Millisecond
	// MaxWindowFactor bounds the memory that a long round trip lets each origin use.
	MaxWindowFactor = 4
)

// GetWindowFactor returns the multiple by which limits on unordered weight grow with the round trip,
// since throughput is at most that weight per commit latency.
func (t *Timing) GetWindowFactor() int {
	return min(1+int(t.BaseRoundTrip()/windowRoundTrip), MaxWindowFactor)
}

// GetLaneWeight returns the bound on an origin's unordered batches.
func (t *Timing) GetLaneWeight() int { return int(t.committee.LaneWeight) * t.GetWindowFactor() }

// GetOriginLaneWeight returns the bound that origin applies to its unordered batches. A distant origin
// has a longer round trip than this replica.
func (t *Table) GetOriginLaneWeight(origin protocol.MemberID) int {
	factor := t.timing.GetWindowFactor()
	if status := t.peers[origin].Status; status != nil {
		factor = max(factor, min(int(status.WindowFactor), MaxWindowFactor))
	}
	return int(t.committee.LaneWeight) * factor
}

// getIntervalRange returns the bounds of the interval between batches or blocks. On a wide-area network,
// more than a few per round trip save little latency, and long intervals fill the links in bursts.
func (t *Timing) getIntervalRange(configured time.Duration) (shortest, longest time.Duration) {
	if t.GetWindowFactor() == 1 {
		return configured, t.NetworkTimeout() / 8
	}
	shortest = max(configured, min(t.BaseRoundTrip()/2, configured*5/2), t.BaseRoundTrip()/6)
	return shortest, min(2*shortest, t.NetworkTimeout()/8)
}

// getClaimedRoundTrip returns the round trip within which member claims to reach a quorum.
func (t *Table) getClaimedRoundTrip(member protocol.MemberID) (roundTrip time.Duration, isKnown bool) {
	status := t.peers[member].Status
	if status == nil || len(status.Distances) < t.committee.MemberCount() {
		return 0, false
	}
	var counts [unknownDistance + 1]uint16
	for _, voter := range t.committee.ListVoters() {
		counts[status.Distances[voter]]++
	}
	total := 0
	for distance, count := range counts[:unknownDistance] {
		if total += int(count); total >= t.committee.Quorum() {
			return time.Duration(distance+1) * time.Millisecond, true
		}
	}
	return 0, false
}

// GetBatchLag returns how long a batch may trail the proposal of leader. The detour through a relay is a whole
// round trip if origin, leader and this replica share a site, and under load the batch is probably in a queue.
// A distant replica's own round trip delays proposal and batch alike, so it counts only up to twice the
// leader's. If every quorum needed that replica, a longer wait would expire the deadlines of the others.
func (t *Table) GetBatchLag(leader protocol.MemberID) time.Duration {
	timing, base := t.timing, t.timing.baseRoundTrip
	if claimed, isKnown := t.getClaimedRoundTrip(leader); isKnown {
		base = min(base, 2*claimed)
	}
	roundTrip := timing.roundTrip - timing.baseRoundTrip + base
	timeout := timing.getTimeoutFor(roundTrip)
	if float64(timing.GetRecentWeight())*timeout.Seconds() >= busyWeight*timing.NetworkTimeout().Seconds() {
		return timeout/5 + 3*base
	}
	return timing.TickInterval()/4 + roundTrip + timing.roundTripExcess
}
