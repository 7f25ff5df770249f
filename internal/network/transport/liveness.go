package transport

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

// liveness is the state of checkLiveness for one session. It counts ticks instead of time, so that a
// process that was paused or starved of CPU does not suspect its peers.
type liveness struct {
	receivedSize     uint64
	acknowledgedSize uint64
	silentTicks      int
	idleTicks        int
	// transferTicks counts down from the last tick in which payloads moved.
	transferTicks int
	ageTicks      int
	segments      SegmentCounts
}

// checkLiveness runs once per tick. It sends heartbeats and detects stalled and dead connections. It returns
// the bytes that the peer has acknowledged in this tick.
func (p *peer) checkLiveness(ctx context.Context) (acknowledgedSize uint64) {
	now := readClock()
	for _, c := range p.channels {
		s := c.current.Load()
		if s == nil {
			continue
		}
		state := s.GetTCPState()
		c.sendHeartbeat(s)
		acknowledgedSize += max(state.AcknowledgedSize, s.liveness.acknowledgedSize) - s.liveness.acknowledgedSize
		s.measureTransfer(state)
		p.loss.AddSegments(&s.liveness.segments, state)
		p.transport.bbrMonitor.recordLoss(now, p.id, p.loss.GetRate(), s.GetBBRError())
		if c.class == protocol.ClassControl {
			p.path.update(p.loss.GetRate(), state)
		}
		c.repairLoss(ctx, s, state)
		c.checkSilence(ctx, s, state)
		if isInLongBackoff(p.transport.tickInterval, state) {
			p.transport.startExclusiveTask(&s.isTestingPath, func() { c.abortIfPathWorks(ctx, s, state) })
		}
		if s.liveness.ageTicks++; c.limit.dropsStaleFrames && s.liveness.ageTicks%staleFrameTicks == 0 {
			c.statistics.droppedCount.Add(uint64(s.DropStaleFrames()))
		}
	}
	p.loss.EndTick()
	return acknowledgedSize
}

func (c *channel) sendHeartbeat(s *session) {
	if s.hasSent.Swap(false) {
		s.liveness.idleTicks = 0
		return
	}
	if s.liveness.idleTicks++; s.liveness.idleTicks >= c.limit.heartbeatTicks && s.QueuedSize() == 0 {
		s.liveness.idleTicks = 0
		s.SendHeartbeat()
	}
}

func (s *session) measureTransfer(state link.TCPState) {
	if s.ReceivedSize() >= s.liveness.receivedSize+minTransferSize || state.AcknowledgedSize >= s.liveness.acknowledgedSize+minTransferSize {
		s.liveness.transferTicks = transferTicks
	}
	s.isTransferring.Store(s.liveness.transferTicks > 0)
	s.liveness.acknowledgedSize = state.AcknowledgedSize
	s.liveness.transferTicks = max(s.liveness.transferTicks-1, 0)
}

func (c *channel) checkSilence(ctx context.Context, s *session, state link.TCPState) {
	if receivedSize := s.ReceivedSize(); receivedSize != s.liveness.receivedSize || !s.isReading.Load() {
		s.liveness.receivedSize, s.liveness.silentTicks = receivedSize, 0
		if s.isStalled.Swap(false) {
			c.peer.notifyDialers() // The other classes do not dial while control is stalled.
			if p := c.peer; c.class == protocol.ClassControl {
				p.transport.startExclusiveTask(&p.path.isProbing, func() { p.measureRoundTrip(ctx) })
			}
		}
		return
	}
	t := c.peer.transport
	s.liveness.silentTicks++
	silence := time.Duration(s.liveness.silentTicks) * t.tickInterval
	switch stallTimeout, deadTimeout := c.limit.getSilenceTimeouts(t.tickInterval, t.overloadAllowance, state); {
	case silence >= deadTimeout:
		isSilent := func(other *session) bool { return other.liveness.silentTicks >= transferTicks }
		if c.peer.removeSession(c, s, isSilent) {
			t.Logger.Info("closed a silent peer connection", "peer", c.peer.id, "class", ClassNames[c.class], "silence", silence)
		}
	case silence >= stallTimeout:
		s.isStalled.Store(true)
		c.peer.notifyDialers()
	}
}

// abortIfPathWorks ends a session that is in retransmission backoff once a new TCP connection gets an
// answer before it does. On a link that is only slow, the acknowledgment arrives first.
func (c *channel) abortIfPathWorks(ctx context.Context, s *session, initial link.TCPState) {
	dialer := c.peer.newProbe()
	dialer.IsNeeded = func() bool {
		state := s.GetTCPState()
		return state.TimeoutCount > 0 && state.AcknowledgedSize == initial.AcknowledgedSize
	}
	if _, err := dialer.Dial(ctx); err == nil && dialer.IsNeeded() {
		c.peer.removeSession(c, s, (*session).isIdle)
	}
}
