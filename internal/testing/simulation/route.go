package simulation

import (
	"cmp"
	"time"

	networklink "mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/transport"
	"mirova.example/viewsync/internal/protocol"
)

const (
	packetSize = 1500
	// stripeDelay covers the backlog that makes the transport dial its stripes, and their handshakes.
	stripeDelay = time.Second
	// minRetransmissionTimeout is that of Linux.
	minRetransmissionTimeout = 200 * time.Millisecond
)

// Route describes the path between one machine and all of its peers, in each direction.
type Route struct {
	// ExtraDelay is added to Conditions.Delay.
	ExtraDelay time.Duration
	// PacketLossRate is the probability, below 1, that a packet is lost. Unlike Conditions.LossRate it loses no
	// message: the connection stalls until the packet has been retransmitted.
	PacketLossRate float64
	// UsesBBR lets a connection keep sending while it retransmits, so a lost packet delays those behind it and does not lower
	// the rate. Otherwise the stalls add up, which limits the rate as a loss-based congestion control does.
	UsesBBR bool
	// UsesStripes divides bulk messages among several connections from stripeDelay after the first, as the transport does
	// without BBR for a peer that is newer than v0.5.0.
	UsesStripes bool
}

// SetRoute changes the routes of machines.
func (s *Simulation) SetRoute(route Route, addresses ...protocol.MemberID) {
	s.tracef("route of %v is %+v", addresses, route)
	s.forEachProcess(addresses, func(p *process) { p.route = route })
}

func joinRoutes(first, second Route) Route {
	return Route{
		ExtraDelay:     first.ExtraDelay + second.ExtraDelay,
		PacketLossRate: 1 - (1-first.PacketLossRate)*(1-second.PacketLossRate),
		UsesBBR:        first.UsesBBR || second.UsesBBR,
		UsesStripes:    first.UsesStripes || second.UsesStripes,
	}
}

// GetConnectionRate returns the mean bytes per second of one busy connection without BBR, for a PacketLossRate between 0 and 0.5.
func (r Route) GetConnectionRate(roundTrip time.Duration) float64 {
	loss := r.PacketLossRate
	return packetSize / (loss * (roundTrip.Seconds() + (minRetransmissionTimeout+roundTrip).Seconds()*loss/(1-2*loss)))
}

// lossRecovery models TCP's retransmissions on one connection. A lost packet stalls it for a round trip, and a lost
// retransmission for a timeout that doubles each time.
type lossRecovery struct {
	stalledUntil time.Duration
	// freeSize is the room in the last packet, which later messages fill during a stall.
	freeSize int
}

// drawStall returns the time for which a message of size bytes waits for retransmissions, and adds its segments to counts.
// At each lost packet, it calls onLoss with the time for which the preceding ones wait.
func (r *lossRecovery) drawStall(s *Simulation, size int, route Route, counts *networklink.TCPState, onLoss func(wait time.Duration)) time.Duration {
	if r.stalledUntil <= s.Now() {
		*r = lossRecovery{stalledUntil: s.Now()}
	}
	roundTrip := 2 * (s.network.conditions.Delay.Max + route.ExtraDelay)
	for r.freeSize -= size; r.freeSize < 0; r.freeSize += packetSize {
		counts.SentSegmentCount++
		var recoveryTime time.Duration
		for stall, timeout := roundTrip, minRetransmissionTimeout+roundTrip; s.drawEvent(route.PacketLossRate); stall, timeout = timeout, 2*timeout {
			recoveryTime += stall
			counts.SentSegmentCount++
			counts.RetransmittedSegmentCount++
		}
		if recoveryTime > 0 {
			onLoss(r.stalledUntil - s.Now())
		}
		if route.UsesBBR {
			r.stalledUntil = max(r.stalledUntil, s.Now()+recoveryTime)
		} else {
			r.stalledUntil += recoveryTime
		}
	}
	return r.stalledUntil - s.Now()
}

// lossMeasurement drives the transport's meter for one link.
type lossMeasurement struct {
	meter    transport.LossMeter
	counts   networklink.TCPState
	metered  transport.SegmentCounts
	tickedAt time.Duration
	// stripes carry the bulk messages from stripedAt, unless that is 0.
	stripes   [networklink.StripeCount]lossRecovery
	stripedAt time.Duration
}

func (m *lossMeasurement) runTicks(now time.Duration) {
	for ; m.tickedAt+throughputInterval <= now; m.tickedAt += throughputInterval {
		m.meter.AddSegments(&m.metered, m.counts)
		m.meter.EndTick()
	}
}

func (i *instance) getLoss(peer protocol.MemberID) protocol.LossRate {
	measurement := i.simulation.network.links[i.process.address][peer].loss
	if measurement == nil {
		return 0
	}
	measurement.runTicks(i.simulation.Now())
	return measurement.meter.GetRate()
}

// drawRouteDelay returns the delay that the routes of both machines add to encoded.
func (n *network) drawRouteDelay(sender *process, target *instance, encoded *packet) time.Duration {
	receiver := target.process
	route := joinRoutes(sender.route, receiver.route)
	if route.PacketLossRate == 0 {
		return route.ExtraDelay
	}
	state := &n.links[sender.address][receiver.address]
	if state.loss == nil {
		state.loss = &lossMeasurement{tickedAt: n.simulation.Now()}
	}
	state.loss.runTicks(n.simulation.Now())
	class := encoded.message.Kind().Class()
	recoveries := state.recoveries[class : class+1]
	if route.UsesStripes && class == protocol.ClassBulk && encoded.size > len(state.loss.stripes)*networklink.PieceSize {
		if state.loss.stripedAt = cmp.Or(state.loss.stripedAt, n.simulation.Now()+stripeDelay); n.simulation.Now() >= state.loss.stripedAt {
			recoveries = state.loss.stripes[:]
		}
	}
	countPart := func(wait time.Duration) {
		if encoded.size-encoded.countedSize > packetSize {
			encoded.countedSize += packetSize
			target.expectPart(sender, *encoded, packetSize, n.conditions.Delay.Min+route.ExtraDelay+wait)
		}
	}
	var stall time.Duration
	for index := range recoveries {
		stall = max(stall, recoveries[index].drawStall(n.simulation, encoded.size/len(recoveries), route, &state.loss.counts, countPart))
	}
	return route.ExtraDelay + stall
}

// GetDeliveredBytes returns the size of the messages from one machine that have reached another.
func (s *Simulation) GetDeliveredBytes(from, to protocol.MemberID) int {
	return s.network.links[from][to].deliveredBytes
}
