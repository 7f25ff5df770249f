package simulation

import (
	"time"

	"mirova.example/viewsync/internal/network/uplink"
	"mirova.example/viewsync/internal/protocol"
)

// throughputInterval is the transport's tick, at which it measures the throughput.
const throughputInterval = 100 * time.Millisecond

// bulkPacer drives the uplink.Pacer of an instance whose uplink is limited. A probe waits in the queues of both
// machines' links, and uses none of their capacity.
type bulkPacer struct {
	*uplink.Pacer
	owner      *instance
	isUpdating bool
	// sentSize is what the uplink had sent at measuredAt.
	sentSize   float64
	measuredAt time.Duration
}

func (i *instance) getBulkPacer() *bulkPacer {
	h := &i.process.hardware
	if h.bulkPacer == nil || h.bulkPacer.owner != i {
		h.bulkPacer = &bulkPacer{owner: i}
		h.bulkPacer.Pacer = uplink.NewPacer(h.bulkPacer, uint64(i.process.address))
	}
	return h.bulkPacer
}

func (b *bulkPacer) reserveWrite(receiver *process, pendingSize int) (size int, delay time.Duration) {
	s := b.owner.simulation
	if !b.isUpdating {
		b.isUpdating = true
		for _, peer := range b.ListPeers() { // These stand for the heartbeats of the idle time.
			b.RecordRoundTrip(s.Now(), peer, b.getBaseRoundTrip())
		}
		s.After(uplink.UpdateInterval, b.updateRate)
	}
	return b.ReserveWrite(s.Now(), receiver.address, pendingSize)
}

func (b *bulkPacer) updateRate() {
	s := b.owner.simulation
	if elapsed := s.Now() - b.measuredAt; elapsed >= throughputInterval {
		sentSize := b.owner.process.hardware.uplink.getServedSize(s.Now())
		b.SetThroughput((sentSize - b.sentSize) / elapsed.Seconds())
		b.sentSize, b.measuredAt = sentSize, s.Now()
	}
	if b.isUpdating = b.Update(s.Now()); b.isUpdating {
		s.After(uplink.UpdateInterval, b.updateRate)
	}
}

func (b *bulkPacer) getBaseRoundTrip() time.Duration {
	return 2 * b.owner.simulation.network.conditions.Delay.Min
}

// ListPeers implements uplink.Network.
func (b *bulkPacer) ListPeers() (connected []protocol.MemberID) {
	routes := b.owner.simulation.network.links[b.owner.process.address]
	for address := range routes {
		if routes[address].state == peerConnected {
			connected = append(connected, protocol.MemberID(address))
		}
	}
	return connected
}

// SendProbe implements uplink.Network.
func (b *bulkPacer) SendProbe(peer protocol.MemberID) {
	s, roundTrip := b.owner.simulation, b.getBaseRoundTrip()
	for _, end := range []*process{b.owner.process, s.processes[peer]} {
		roundTrip += end.hardware.uplink.getQueueTime(s.Now()) + end.hardware.downlink.getQueueTime(s.Now())
	}
	s.After(roundTrip, func() { b.RecordRoundTrip(s.Now(), peer, roundTrip) })
}

// writeGrant holds the bytes that a bulk connection may send from a time on.
type writeGrant struct {
	size     int
	startsAt time.Duration
}

// takePacedSize returns how many of size bytes c may send now. If none, sendSegments runs again when it may.
func (c *connection) takePacedSize(size int) int {
	s := c.sender.simulation
	// A held message outlives the instance that sent it.
	if !c.isBulk || c.source == nil || c.sender.hardware.uplink.bytesPerSecond == 0 {
		return size
	}
	if c.grant.size == 0 {
		grantedSize, delay := c.source.getBulkPacer().reserveWrite(c.receiver, size)
		if c.grant = (writeGrant{grantedSize, s.Now() + delay}); delay > 0 {
			s.After(delay, c.sendSegments)
		}
	}
	if s.Now() < c.grant.startsAt {
		return 0
	}
	size = min(size, c.grant.size)
	c.grant.size -= size
	return size
}
