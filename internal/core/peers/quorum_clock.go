package peers

import (
	"cmp"
	"time"
)

// QuorumTime is a reading of the QuorumClock. It is positive.
type QuorumTime time.Duration

// GetEarlier returns the earlier of two readings, of which 0 stands for none.
func (t QuorumTime) GetEarlier(other QuorumTime) QuorumTime {
	return min(cmp.Or(t, other), cmp.Or(other, t))
}

// NetworkTime is a reading of the QuorumClock without its allowance for log writes. It times steps that need no write.
type NetworkTime time.Duration

// QuorumClock measures the time in which a correct leader could have committed. It stops unless a quorum has just
// been heard and votes, and otherwise runs at Timing.GetClockSpeed.
type QuorumClock struct {
	now, resumedAt QuorumTime
	networkTime    NetworkTime
	// ranAt is the last tick at which the clock advanced.
	ranAt time.Duration
	// slowdownShift is the argument of SetSlowdown.
	slowdownShift int
}

// SetSlowdown divides the speed of the clock by 2^shift from the next tick on.
func (c *QuorumClock) SetSlowdown(shift int) { c.slowdownShift = shift }

// Now returns the reading at the last tick.
func (c *QuorumClock) Now() QuorumTime { return c.now + 1 }

// GetNetworkTime returns that reading at the last tick.
func (c *QuorumClock) GetNetworkTime() NetworkTime { return c.networkTime }

// ResumedAt returns the reading at which the clock last stood for longer than a status interval at its speed, or 0.
func (c *QuorumClock) ResumedAt() QuorumTime { return c.resumedAt }

func (c *QuorumClock) advance(table *Table, elapsed time.Duration) {
	now, timing := table.clock.Now(), table.timing
	// A late tick means that this process was not running, and has messages to read.
	isHeard := now-table.quorumHeardAt <= timing.StatusInterval()+timing.TickInterval()+timing.QueueingDelay() && elapsed <= timing.StatusInterval()
	if isHeard && table.isQuorumVoting() {
		c.now += QuorumTime(float64(elapsed)*timing.GetClockSpeed()) >> c.slowdownShift
		c.networkTime += NetworkTime(float64(elapsed) * timing.getSpeedForDelay(timing.meanRoundTrip))
		c.ranAt = now
	} else if time.Duration(float64(now-c.ranAt)*timing.GetClockSpeed()) > timing.StatusInterval() {
		// Measured in real time, each retransmission on a long link would restart the leader's turn.
		c.resumedAt = c.Now()
	}
}

// isQuorumVoting reports whether a quorum, which may include this replica, claims that it can vote or has just certified a block.
func (t *Table) isQuorumVoting() bool {
	_, found := t.findQuorumValue(func(peer *Peer) (time.Duration, bool) { return 0, t.canVote(peer) })
	return found || t.isRecent(t.certifiedAt)
}
