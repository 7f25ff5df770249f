package transport

import (
	"context"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/mirror"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// minRepairedRoundTrip is the distance from which a trip and a retransmission approach the 250 ms by which a
	// replica that has rejoined may lag.
	minRepairedRoundTrip = 120 * time.Millisecond
	// distantReceiveSize replaces the initial window of 64 KiB, which grows only with what is read, and so not behind a loss.
	distantReceiveSize = 1 << 20
	// lossMemoryTicks is for how long a path counts as lossy after its LossMeter last showed loss.
	lossMemoryTicks = 300
	// A path is congested while its round trip exceeds the lowest by a quarter plus queueTolerance, or while its
	// loss, averaged over lossAverageTicks, exceeds maxRandomLoss.
	queueTolerance   = 10 * time.Millisecond
	lossAverageTicks = 10
	maxRandomLoss    = 15 * protocol.LossPercent
	// Congestion suspends the repair for a time that doubles within these bounds, unless the repair had run for backoffResetTicks.
	minSuspensionTicks, maxSuspensionTicks = 5, 640
	backoffResetTicks                      = 100
	// A session has a backlog after backlogTicks in a row with at least minBacklogSize unsent bytes.
	backlogTicks   = 3
	minBacklogSize = 16 << 10
)

// pathMonitor decides whether the path to a peer loses packets although it has spare capacity.
type pathMonitor struct {
	// isCongested and hasRandomLoss are the results of the last update.
	isCongested, hasRandomLoss bool
	averageLoss                float64
	// lossTicks and suspendedTicks count down. repairedTicks counts from the last suspension, which had backoffTicks.
	lossTicks, suspendedTicks, repairedTicks, backoffTicks int
}

// update runs once per tick with the state of the control connection, which shares the queues of the others.
func (m *pathMonitor) update(loss protocol.LossRate, control link.TCPState) {
	m.averageLoss += (float64(loss) - m.averageLoss) / lossAverageTicks
	m.lossTicks, m.suspendedTicks = max(m.lossTicks-1, 0), max(m.suspendedTicks-1, 0)
	m.isCongested = control.RoundTrip > control.MinRoundTrip*5/4+queueTolerance || m.averageLoss > float64(maxRandomLoss)
	switch {
	case m.isCongested && m.hasRandomLoss:
		// The repair may be the cause.
		m.backoffTicks = min(max(2*m.backoffTicks, minSuspensionTicks), maxSuspensionTicks)
		m.lossTicks, m.suspendedTicks, m.repairedTicks = 0, m.backoffTicks, 0
	case m.isCongested:
		m.lossTicks = 0
	case loss > 0:
		m.lossTicks = lossMemoryTicks
	}
	m.hasRandomLoss = m.lossTicks > 0 && m.suspendedTicks == 0
	if m.hasRandomLoss {
		m.repairedTicks++
	}
	if m.repairedTicks >= backoffResetTicks {
		m.backoffTicks = 0
	}
}

// lossRepair is the state of repairLoss for one session.
type lossRepair struct {
	// mirror is nil on a near path, and if its socket could not be opened.
	mirror       *mirror.Mirror
	isDistant    bool
	backlogTicks int
}

// repairLoss runs once per tick. It keeps random loss from delaying s, and from lowering its rate.
func (c *channel) repairLoss(ctx context.Context, s *session, state link.TCPState) {
	p, t, r := c.peer, c.peer.transport, &s.lossRepair
	if !r.isDistant && state.MinRoundTrip >= minRepairedRoundTrip && s.isConfirmed.Load() {
		// Only the sender sees its losses, so the receiver listens in any case.
		var err error
		r.isDistant = true
		s.GrowReceiveBuffer(distantReceiveSize)
		if r.mirror, err = mirror.Open(s.Connection, p.id, p.isDialed, &t.mirrorBudget); err != nil {
			t.Logger.Debug("cannot open the UDP socket of a peer connection", "peer", p.id, "class", ClassNames[c.class], "cause", err)
		} else {
			t.group.Go(func() { r.mirror.Run(s.closed) })
		}
	}
	needsRepair := p.path.hasRandomLoss && state.MinRoundTrip >= minRepairedRoundTrip
	if r.mirror != nil {
		r.mirror.Tick(needsRepair)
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
