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
