package simulation

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// reception models the transport's count of the bytes that have arrived on one connection. It only observes the network.
type reception struct {
	size, drainedSize uint64
	// parts holds the arrivals within messages that size does not include yet.
	parts []messagePart
}

type messagePart struct {
	arrivesAt time.Duration
	size      int
}

func (r *reception) countArrivedParts(now time.Duration) {
	r.parts = slices.DeleteFunc(r.parts, func(part messagePart) bool {
		hasArrived := part.arrivesAt <= now
		if hasArrived {
			r.size += uint64(part.size)
		}
		return hasArrived
	})
}

// completeMessage counts the end of encoded.
func (r *reception) completeMessage(now time.Duration, encoded packet) {
	r.countArrivedParts(now)
	r.size += uint64(encoded.size - encoded.countedSize)
	if !encoded.hasSuccessor {
		r.drainedSize = r.size
	}
}

func (i *instance) findReception(peer protocol.MemberID, class protocol.Class) *reception {
	for int(peer) >= len(i.receptions) {
		i.receptions = append(i.receptions, [protocol.ClassCount]reception{})
	}
	return &i.receptions[peer][class]
}

// expectPart notes that size bytes of encoded arrive from sender after delay. The caller adds them to its countedSize.
func (i *instance) expectPart(sender *process, encoded packet, size int, delay time.Duration) {
	r := i.findReception(sender.replica, encoded.message.Kind().Class())
	r.parts = append(r.parts, messagePart{arrivesAt: i.simulation.Now() + delay, size: size})
}

// getReception implements peers.ReceptionSource.
func (i *instance) getReception(peer protocol.MemberID, class protocol.Class) (size, drainedSize uint64) {
	r := i.findReception(peer, class)
	r.countArrivedParts(i.simulation.Now())
	return r.size, r.drainedSize
}

// losePacket keeps the transport's contract: a request for data, or its response, is lost only with its connection,
// and both ends learn of that once they have a new one. After a cut or a stop, refreshConnections tells them.
func (n *network) losePacket(sender, receiver *process, encoded packet) {
	if !encoded.message.Kind().IsReliable() {
		return
	}
	redialTime := n.conditions.MaxRedialDelay + handshakeDelayCount*n.conditions.Delay.Max
	for _, ends := range [][2]*process{{sender, receiver}, {receiver, sender}} {
		if local := ends[0].getListener(); local != nil {
			local.After(redialTime, func() { local.node.HandleConnectionReset(ends[1].replica) })
		}
	}
}
