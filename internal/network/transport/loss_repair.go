package transport

import (
	"context"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/mirror"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// minRepairedRoundTrip is the distance from which a trip and two retransmissions approach the 250 ms by which a
	// replica that has rejoined may lag.
	minRepairedRoundTrip = 80 * time.Millisecond
	// distantReceiveSize replaces the initial window of 64 KiB, which grows only with what is read, and so not behind a loss.
	distantReceiveSize = 1 << 20
	newSessionTicks    = 50
	// A session has a backlog after backlogTicks in a row with at least minBacklogSize unsent bytes.
	backlogTicks   = 3
	minBacklogSize = 16 << 10
)

// lossRepair is the state of repairLoss for one session.
type lossRepair struct {
	// mirror is nil on a near path, and if its socket could not be opened.
	mirror       *mirror.Mirror
	isDistant    atomic.Bool
	backlogTicks int
}

// repairLoss runs once per tick. It keeps random loss from delaying s, and from lowering its rate.
func (c *channel) repairLoss(ctx context.Context, s *session, state link.TCPState) {
	p, t, r := c.peer, c.peer.transport, &s.lossRepair
	if !r.isDistant.Load() && p.path.distance >= minRepairedRoundTrip && s.isConfirmed.Load() {
		// Only the sender sees its losses, so the receiver listens in any case.
		var err error
		r.isDistant.Store(true)
		s.GrowReceiveBuffer(distantReceiveSize)
		if r.mirror, err = mirror.Open(s.Connection, p.id, p.isDialed, &t.mirrorBudget); err != nil {
			t.Logger.Debug("cannot open the UDP socket of a peer connection", "peer", p.id, "class", ClassNames[c.class], "cause", err)
		} else {
			t.group.Go(func() { r.mirror.Run(s.closed) })
		}
	}
	// A rejoin cannot wait for the LossMeter, so one loss of a new session counts, in either direction.
	isNew := s.liveness.ageTicks < newSessionTicks
	if isNew && r.mirror != nil && (state.RetransmittedSegmentCount > 0 || r.mirror.HasReceivedShard()) {
		p.path.recordEarlyLoss()
	}
	needsRepair := p.path.hasRandomLoss && p.path.distance >= minRepairedRoundTrip
	if r.mirror != nil {
		p.path.recordCopies(r.mirror.Tick(isNew || needsRepair, needsRepair))
	}
	// A loss in BBR's startup can end it far below the capacity, and BBR then gains only a quarter in eight round trips.
	if r.backlogTicks++; state.UnsentSize < minBacklogSize {
		r.backlogTicks = 0
	}
	if needsRepair && r.backlogTicks >= backlogTicks && s.RestartBBR() {
		r.backlogTicks = 0
	}
	isLimitedByLoss := s.GetBBRError() != nil && r.backlogTicks >= backlogTicks && state.RetransmittedSegmentCount > 0 && !p.path.isCongested
	if isLimitedByLoss && c.class == protocol.ClassBulk && p.acceptsStripes() {
		t.startExclusiveTask(&s.stripes.isSending, func() { c.sendOverStripes(ctx, s) })
	}
}
