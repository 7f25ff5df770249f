package simulation

import (
	"hash/crc32"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// Conditions describes the links between running processes. Rates are probabilities per message.
type Conditions struct {
	Delay         Latency
	LossRate      float64
	DuplicateRate float64
	// ReorderRate is the fraction of messages that take up to ReorderDelay longer and do not hold up
	// later ones. The others arrive in order within their traffic class.
	ReorderRate  float64
	ReorderDelay time.Duration
	// MaxRedialDelay bounds the time for which a link still drops messages after a heal or a start.
	MaxRedialDelay time.Duration
}

// handshakeDelayCount is the number of one-way delays in the handshakes of TCP and TLS and the hellos.
const handshakeDelayCount = 6

// peerState is what a process was last told about a peer.
type peerState uint8

const (
	peerUnreachable peerState = iota
	peerConnected
	peerDown
	// peerRefused means that one end does not accept the key of the other. peerAhead means that too, and that
	// the peer has the later epoch, whose proofs the handshake carries.
	peerRefused
	peerAhead
)

// link is the direction from one process to another.
type link struct {
	isCut bool
	state peerState
	// generation counts changes of state, to cancel a notification that is no longer true.
	generation  int
	readyAt     time.Duration
	lastArrival [protocol.ClassCount]time.Duration
	// connections holds the queues of the classes that have had to wait for capacity.
	connections    [protocol.ClassCount]*connection
	recoveries     [protocol.ClassCount]lossRecovery
	deliveredBytes int
	// loss is nil until the route has had packet loss.
	loss *lossMeasurement
}

// packet is a message after encoding and decoding. All of its receivers share the message.
type packet struct {
	epoch    protocol.Epoch
	message  protocol.Message
	size     int
	checksum uint32
	// countedSize is the part of size that expectPart has taken. hasSuccessor is set if another message was queued
	// behind this one when its end was sent.
	countedSize  int
	hasSuccessor bool
}

type network struct {
	simulation *Simulation
	conditions Conditions
	// links is indexed by the addresses of the sender and the receiver.
	links   [][]link
	filters []*Filter
	// lastBatch is the last batch that a faulty replica sent, and lastBatchPacket its packet. Such a replica sends each
	// copy separately, and decoding one is expensive.
	lastBatch       *protocol.Batch
	lastBatchPacket packet
}

func newNetwork(s *Simulation) network {
	links := make([][]link, len(s.processes))
	for index := range links {
		links[index] = make([]link, len(s.processes))
	}
	return network{simulation: s, conditions: s.config.Network, links: links}
}

func (n *network) encodePacket(sender *process, message protocol.Message) packet {
	epoch := n.simulation.Committee.Epoch
	if sender.instance != nil {
		epoch = sender.instance.getEpoch()
	}
	batch, isBatch := message.(*protocol.Batch)
	if !isBatch || !sender.isFaulty {
		return n.newPacket(sender, epoch, message)
	}
	if batch != n.lastBatch || epoch != n.lastBatchPacket.epoch {
		n.lastBatch, n.lastBatchPacket = batch, n.newPacket(sender, epoch, message)
	}
	return n.lastBatchPacket
}

func (n *network) newPacket(sender *process, epoch protocol.Epoch, message protocol.Message) packet {
	encoded := protocol.EncodeMessage(epoch, message)
	_, decoded, err := protocol.DecodeMessage(encoded)
	if err != nil {
		n.simulation.Failf("replica %d sent a message that does not decode: %v", sender.replica, err)
	}
	n.simulation.epochMessages[epoch].checkSent(sender, decoded)
	return packet{epoch: epoch, message: decoded, size: len(encoded), checksum: crc32.ChecksumIEEE(encoded)}
}

// send transmits message to every process of replica to.
func (n *network) send(sender *process, to protocol.MemberID, message protocol.Message) {
	s := n.simulation
	if !sender.isFaulty && (to == sender.replica || int(to) >= s.Committee.MemberCount()) {
		s.Failf("replica %d sent a %s message to replica %d", sender.replica, message.Kind(), to)
	}
	encoded := n.encodePacket(sender, message)
	for _, receiver := range s.processes {
		if receiver.replica == to && to != sender.replica {
			n.filterPacket(sender, receiver, encoded)
		}
	}
}

func (n *network) broadcast(sender *process, message protocol.Message, excluded ...protocol.MemberID) {
	encoded, committee := n.encodePacket(sender, message), sender.instance.epochs.Latest()
	for _, receiver := range n.simulation.processes {
		if receiver.replica != sender.replica && committee.IsActive(receiver.replica) && !slices.Contains(excluded, receiver.replica) {
			n.filterPacket(sender, receiver, encoded)
		}
	}
}

func (n *network) filterPacket(sender, receiver *process, encoded packet) {
	envelope := Envelope{From: sender.address, To: receiver.address, Message: encoded.message}
	if coalition := n.simulation.config.Coalition; coalition != nil {
		coalition.ObserveMessage(sender.replica, receiver.replica, encoded.message)
	}
	for _, filter := range n.filters {
		if filter.match.matches(envelope) && filter.intercept(envelope, func() { n.transmit(sender, receiver, encoded) }) {
			return
		}
	}
	n.transmit(sender, receiver, encoded)
}

func (n *network) transmit(sender, receiver *process, encoded packet) {
	s, route, target := n.simulation, &n.links[sender.address][receiver.address], receiver.getListener()
	if target == nil || route.isCut || route.state >= peerRefused {
		return
	}
	if s.Now() < route.readyAt || s.drawEvent(n.conditions.LossRate) {
		n.losePacket(sender, receiver, encoded)
		return
	}
	if sender.instance != nil {
		sender.instance.chargeMessage()
	}
	if route.isLimited(sender, receiver, encoded.message.Kind().Class()) {
		route.transferPacket(sender, receiver, encoded)
		return
	}
	n.propagatePacket(sender, target, encoded)
}

func (n *network) propagatePacket(sender *process, target *instance, encoded packet) {
	s, route := n.simulation, &n.links[sender.address][target.process.address]
	deliver := func() {
		if !route.isCut {
			sender.sentBytes[encoded.message.Kind()] += encoded.size
			target.process.receivedBytes[encoded.message.Kind()] += encoded.size
			route.deliveredBytes += encoded.size
			s.result.DeliveredBytes += encoded.size
			target.findReception(sender.replica, encoded.message.Kind().Class()).completeMessage(s.Now(), encoded)
			target.receive(sender, encoded)
		}
	}
	delay := s.drawLatency(n.conditions.Delay) + n.drawRouteDelay(sender, target, &encoded)
	if s.drawEvent(n.conditions.ReorderRate) {
		delay += s.drawLatency(Latency{0, n.conditions.ReorderDelay})
	} else {
		lastArrival := &route.lastArrival[encoded.message.Kind().Class()]
		*lastArrival = max(*lastArrival, s.Now()+delay)
		delay = *lastArrival - s.Now()
	}
	s.After(delay, deliver)
	if s.drawEvent(n.conditions.DuplicateRate) {
		s.After(delay+s.drawLatency(Latency{0, n.conditions.ReorderDelay}), deliver)
	}
}

// refreshConnections tells each process what its transport would notice after a cut, a heal, a start
// or a stop: a new connection, or a refused one. A cut and a power loss are silent.
func (n *network) refreshConnections() {
	for _, local := range n.simulation.processes {
		for _, peer := range n.simulation.processes {
			if local.replica != peer.replica {
				n.refreshConnection(local, peer)
			}
		}
	}
	n.simulation.refreshClients()
}

func (n *network) refreshConnection(local, peer *process) {
	s, route := n.simulation, &n.links[local.address][peer.address]
	state := peerUnreachable
	if local.getListener() != nil && !route.isCut && !n.links[peer.address][local.address].isCut {
		if peer.getListener() != nil {
			state = getHandshakeResult(local.instance, peer.instance)
		} else if peer.refusesConnections {
			state = peerDown
		}
	}
	if state == route.state {
		return
	}
	route.state = state
	route.generation++
	if state == peerUnreachable || state == peerRefused {
		return
	}
	delay, generation, target := s.drawLatency(Latency{0, n.conditions.MaxRedialDelay}), route.generation, local.instance
	route.readyAt = s.Now() + delay
	if state != peerConnected {
		delay += 2 * n.conditions.Delay.Max
	}
	target.After(delay, func() {
		switch {
		case generation != route.generation:
		case state == peerConnected:
			target.node.HandlePeerConnected(peer.replica)
		case state == peerAhead:
			route.state = peerRefused
			target.node.HandleEpochs(peer.instance.epochs)
			s.After(0, n.refreshConnections)
		default:
			target.node.HandlePeerDown(peer.replica)
		}
	})
}

func getHandshakeResult(local, peer *instance) peerState {
	switch {
	case local.acceptsPeer(peer) && peer.acceptsPeer(local):
		return peerConnected
	case peer.getEpoch() > local.getEpoch() && !peer.process.isFaulty:
		return peerAhead
	}
	return peerRefused
}

// SetConditions changes every link.
func (s *Simulation) SetConditions(conditions Conditions) {
	s.tracef("network conditions %+v", conditions)
	s.network.conditions = conditions
}

// Partition replaces all cuts with ones that let messages pass only within a group. The addresses
// that no group lists form one more group.
func (s *Simulation) Partition(groups ...[]protocol.MemberID) {
	s.tracef("partition %v", groups)
	findGroup := func(address protocol.MemberID) int {
		return slices.IndexFunc(groups, func(group []protocol.MemberID) bool { return slices.Contains(group, address) })
	}
	s.SetCuts(func(from, to protocol.MemberID) bool { return findGroup(from) != findGroup(to) })
}

// SetCuts replaces all cuts with those for which isCut holds.
func (s *Simulation) SetCuts(isCut func(from, to protocol.MemberID) bool) {
	s.tracef("replace the cuts")
	for from, routes := range s.network.links {
		for to := range routes {
			routes[to].isCut = isCut(protocol.MemberID(from), protocol.MemberID(to))
		}
	}
	s.network.refreshConnections()
}

// Isolate replaces all cuts with ones that separate each of addresses from every other process.
func (s *Simulation) Isolate(addresses ...protocol.MemberID) {
	s.Partition(slices.Collect(slices.Chunk(addresses, 1))...)
}

// CutOneWay adds a cut of the messages from senders to receivers.
func (s *Simulation) CutOneWay(senders, receivers []protocol.MemberID) {
	s.tracef("cut from %v to %v", senders, receivers)
	for _, from := range senders {
		for _, to := range receivers {
			s.network.links[from][to].isCut = true
		}
	}
	s.network.refreshConnections()
}

// Heal removes all cuts. Filters stay.
func (s *Simulation) Heal() { s.Partition() }

// Inject sends message as if the process at from had, but past every filter.
func (s *Simulation) Inject(from, to protocol.MemberID, message protocol.Message) {
	s.network.transmit(s.processes[from], s.processes[to], s.network.encodePacket(s.processes[from], message))
}
