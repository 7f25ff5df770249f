package transport

import (
	"sync/atomic"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

const (
	lossWindowTicks = 10
	// persistentLossTicks is more than the ticks in which one outage, of any length, causes retransmissions
	// within a window.
	persistentLossTicks = 4
)

// SegmentCounts holds numbers of TCP segments.
type SegmentCounts struct {
	sent, retransmitted uint32
}

// LossMeter counts the data segments sent to one peer in the last lossWindowTicks ticks.
type LossMeter struct {
	ticks     [lossWindowTicks]SegmentCounts
	tickIndex int

	rate atomic.Int64
}

// AddSegments counts what a connection has sent since previous, and updates previous.
func (m *LossMeter) AddSegments(previous *SegmentCounts, state link.TCPState) {
	if state == (link.TCPState{}) {
		return
	}
	m.ticks[m.tickIndex].sent += state.SentSegmentCount - previous.sent
	m.ticks[m.tickIndex].retransmitted += state.RetransmittedSegmentCount - previous.retransmitted
	*previous = SegmentCounts{sent: state.SentSegmentCount, retransmitted: state.RetransmittedSegmentCount}
}

// EndTick publishes the window and drops its oldest tick.
func (m *LossMeter) EndTick() {
	var sentCount, retransmittedCount, lossyTickCount int64
	for _, tick := range m.ticks {
		sentCount += int64(tick.sent)
		retransmittedCount += int64(tick.retransmitted)
		lossyTickCount += int64(min(tick.retransmitted, 1))
	}
	if lossyTickCount < persistentLossTicks {
		retransmittedCount = 0
	}
	m.rate.Store(retransmittedCount * 100 * int64(protocol.LossPercent) / max(sentCount, 1))
	m.tickIndex = (m.tickIndex + 1) % lossWindowTicks
	m.ticks[m.tickIndex] = SegmentCounts{}
}

// GetRate returns the loss of the window that the last tick ended.
func (m *LossMeter) GetRate() protocol.LossRate { return protocol.LossRate(m.rate.Load()) }

// GetLoss returns the share of recent segments to peer that were retransmissions, or 0 if they followed one outage.
func (t *Transport) GetLoss(peer protocol.MemberID) protocol.LossRate {
	return t.listPeers()[peer].loss.GetRate()
}
