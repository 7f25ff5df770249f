package environment

import "time"

// The policies in this file adapt the defaults, which suit one data center, to the measured base round
// trip. The measurements behind them are in journal/separate-machines.md.
const (
	// windowRoundTrip is the base round trip that adds one to the window factor.
	windowRoundTrip = 7 * time.Millisecond
	// MaxWindowFactor bounds the memory that a long round trip lets each origin use.
	MaxWindowFactor = 4
)

// ShouldBroadcastVotes reports whether this replica sends its votes to every replica. Replicas need not
// agree: the leader receives every vote and broadcasts each certificate either way.
func (c *Context) ShouldBroadcastVotes() bool {
	return c.Tuning.BroadcastVotes || c.BaseRoundTrip >= c.Tuning.BroadcastRoundTrip
}

// GetWindowFactor returns the multiple by which limits on unordered weight grow with the round trip,
// since throughput is at most that weight per commit latency.
func (c *Context) GetWindowFactor() int {
	return min(1+int(c.BaseRoundTrip/windowRoundTrip), MaxWindowFactor)
}

// GetLaneWeight returns the bound on an origin's unordered batches.
func (c *Context) GetLaneWeight() int { return int(c.Committee.LaneWeight) * c.GetWindowFactor() }

// getIntervalRange returns the bounds of the interval between batches or blocks. On a wide-area network,
// more than a few per round trip save little latency, and long intervals fill the links in bursts.
func (c *Context) getIntervalRange(configured time.Duration) (shortest, longest time.Duration) {
	if c.GetWindowFactor() == 1 {
		return configured, c.NetworkTimeout / 8
	}
	shortest = max(configured, min(c.BaseRoundTrip/2, configured*5/2), c.BaseRoundTrip/6)
	return shortest, min(2*shortest, c.NetworkTimeout/8)
}
