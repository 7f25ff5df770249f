package chain

import (
	"cmp"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// maxLagRoundTrips is by how much a block may trail its certificate on a link with packet loss: two retransmissions,
	// and a fetch of its header and of its batches.
	maxLagRoundTrips = 4
	// maxLagBlockCount bounds that lag in blocks.
	maxLagBlockCount = 8 * Window
)

// decisionTime is when the commit certificate for a sequence arrived.
type decisionTime struct {
	sequence protocol.Sequence
	at       time.Duration
}

func (c *Chain) recordDecision(sequence protocol.Sequence) {
	if count := len(c.decisionTimes); count > 0 && c.decisionTimes[count-1].sequence >= sequence {
		c.decisionTimes = nil // A new epoch has voided the blocks after the last one of its predecessor.
	}
	c.decisionTimes = append(c.decisionTimes, decisionTime{sequence: sequence, at: c.runtime.Now()})
	for c.decisionTimes[0].sequence+maxLagBlockCount < sequence {
		c.decisionTimes = c.decisionTimes[1:]
	}
}

// IsBehind reports whether this replica is too far from the decided block to prepare. A near quorum commits more than
// Window blocks while a distant link repairs one lost packet, so the lag must also exceed a few round trips.
func (c *Chain) IsBehind() bool {
	return c.hasBacklog || c.GetDecidedID().Sequence-c.tip.Sequence > Window && !c.wasTipDecidedRecently()
}

// GetDeliveryLag returns for how long the block after the tip has been decided, if its header or a batch is missing, and
// otherwise 0. It counts at most the time of the last maxLagBlockCount blocks.
func (c *Chain) GetDeliveryLag() time.Duration {
	count := c.countDecisionsThroughTip()
	if next := c.GetDecidedEntry(c.tip.Sequence + 1); count == len(c.decisionTimes) || next != nil && !slices.Contains(next.Batches, nil) {
		return 0
	}
	return c.runtime.Now() - c.decisionTimes[count].at
}

func (c *Chain) countDecisionsThroughTip() int {
	count, _ := slices.BinarySearchFunc(c.decisionTimes, c.tip.Sequence+1, func(d decisionTime, sequence protocol.Sequence) int {
		return cmp.Compare(d.sequence, sequence)
	})
	return count
}

// wasTipDecidedRecently takes the time of the last certificate at or below the tip, so that it is false within a gap.
func (c *Chain) wasTipDecidedRecently() bool {
	count := c.countDecisionsThroughTip()
	return count > 0 && c.runtime.Now()-c.decisionTimes[count-1].at < maxLagRoundTrips*c.timing.Distance()
}
