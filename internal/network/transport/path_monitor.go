package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// lossMemoryTicks is for how long a path counts as lossy after its LossMeter last showed loss.
	lossMemoryTicks = 300
	// A path is congested while its round trip has exceeded its distance by a quarter plus queueTolerance for minQueueTicks,
	// or while its loss, averaged over lossAverageTicks, exceeds maxRandomLoss.
	queueTolerance   = 10 * time.Millisecond
	minQueueTicks    = 3
	lossAverageTicks = 10
	maxRandomLoss    = 15 * protocol.LossPercent
	// Congestion suspends the repair for a time that doubles within these bounds, unless the repair had run for backoffResetTicks.
	minSuspensionTicks, maxSuspensionTicks = 5, 640
	backoffResetTicks                      = 100
	// If more than maxRandomLoss of minShardSampleCount copies are lost, they overflow a queue, which may be too short to show in
	// the round trip. That suspends the repair for at least overflowSuspensionTicks, in which a rejoin can finish without it.
	minShardSampleCount     = 100
	overflowSuspensionTicks = 160
)

// pathMonitor decides whether the path to a peer loses packets although it has spare capacity.
type pathMonitor struct {
	// isCongested and hasRandomLoss are the results of the last update.
	isCongested, hasRandomLoss bool
	// distance is the round trip without queues.
	distance time.Duration
	// probedRoundTrip passes the result of measureRoundTrip to newRoundTrip.
	probedRoundTrip             atomic.Int64
	newRoundTrip, lastRoundTrip time.Duration
	isProbing                   atomic.Bool
	queueTicks                  int
	averageLoss                 float64
	// lossTicks and suspendedTicks count down. repairedTicks counts from the last suspension, which had backoffTicks.
	lossTicks, suspendedTicks, repairedTicks, backoffTicks int
	// sentShardCount and lostShardCount are the incomplete sample of recordCopies.
	sentShardCount, lostShardCount int
}

// update runs once per tick with the state of the control connection, which shares the queues of the others.
func (m *pathMonitor) update(loss protocol.LossRate, control link.TCPState) {
	m.averageLoss += (float64(loss) - m.averageLoss) / lossAverageTicks
	m.lossTicks, m.suspendedTicks = max(m.lossTicks-1, 0), max(m.suspendedTicks-1, 0)
	m.updateDistance(control)
	if m.queueTicks++; control.RoundTrip <= m.distance*5/4+queueTolerance {
		m.queueTicks = 0
	}
	m.isCongested = m.queueTicks >= minQueueTicks || m.averageLoss > float64(maxRandomLoss)
	switch {
	case m.isCongested && m.hasRandomLoss:
		// The repair may be the cause.
		m.suspendRepair(minSuspensionTicks)
	case m.isCongested:
		m.lossTicks = 0
	case loss > 0 && m.queueTicks == 0 && m.suspendedTicks < lossWindowTicks:
		// Earlier loss of a suspension may be that which the repair has caused.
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

func (m *pathMonitor) suspendRepair(minTicks int) {
	m.backoffTicks = min(max(2*m.backoffTicks, minTicks), maxSuspensionTicks)
	m.hasRandomLoss, m.lossTicks, m.suspendedTicks, m.repairedTicks = false, 0, m.backoffTicks, 0
}

// recordCopies takes the results of Mirror.Tick. Unlike retransmissions, they are known after one round trip, and exclude outages.
func (m *pathMonitor) recordCopies(sentCount, lostCount int) {
	m.sentShardCount, m.lostShardCount = m.sentShardCount+sentCount, m.lostShardCount+lostCount
	if m.sentShardCount < minShardSampleCount {
		return
	}
	loss := float64(m.lostShardCount) / float64(m.sentShardCount) * 100 * float64(protocol.LossPercent)
	m.sentShardCount, m.lostShardCount = 0, 0
	// The remaining reports of one overflow lengthen its suspension no further.
	if loss > float64(maxRandomLoss) && m.suspendedTicks < overflowSuspensionTicks/2 {
		m.suspendRepair(overflowSuspensionTicks)
	}
}

// recordEarlyLoss starts the repair for long enough that the LossMeter can confirm the loss.
func (m *pathMonitor) recordEarlyLoss() {
	if m.queueTicks == 0 && !m.isCongested {
		m.lossTicks = max(m.lossTicks, newSessionTicks)
	}
}

// updateDistance distrusts the kernel's lowest round trip after an outage, since that has a memory of five minutes.
func (m *pathMonitor) updateDistance(control link.TCPState) {
	if probed := m.probedRoundTrip.Swap(0); probed > 0 {
		m.newRoundTrip = time.Duration(probed)
	}
	// The smoothed round trip rises until it has reached that of a new route, so it bounds that one only when it falls.
	if control.RoundTrip < m.lastRoundTrip {
		m.newRoundTrip = min(m.newRoundTrip, control.RoundTrip)
	}
	m.distance, m.lastRoundTrip = max(control.MinRoundTrip, m.newRoundTrip), control.RoundTrip
}

// measureRoundTrip times a new TCP connection. It follows an outage, which has emptied the queues and may have changed the route.
func (p *peer) measureRoundTrip(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	dialer := p.newProbe()
	dialer.RunHandshake = func(_ context.Context, tcp *net.TCPConn) (*link.Connection, error) {
		p.path.probedRoundTrip.Store(int64(link.GetTCPState(tcp).MinRoundTrip))
		link.Abort(tcp)
		return nil, nil
	}
	_, _ = dialer.Dial(ctx) // Without an answer, the distance stays as it is.
}
