package transport

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// selectChannel returns the channel that carries payload, a message of class, or nil if the peer may not know its kind.
// It holds all that a peer of release v0.4.0 needs of the transport.
func (p *peer) selectChannel(outbox *Outbox, class protocol.Class, payload []byte) *channel {
	control := p.getControl().current.Load()
	if control == nil || control.wireVersion == protocol.MinWireVersion {
		if protocol.Kind(payload[0]) == protocol.KindNextProposal {
			return nil
		}
		return p.channels[class]
	}
	// A batch saves a write only beside another frame, and must not lengthen a queue of votes.
	sharesWrite := protocol.MayUseControlClass(payload) && slices.Contains(outbox.connections[protocol.ClassControl], control.Connection)
	if sharesWrite && control.QueuedSize() < protocol.MaxControlBatchSize {
		return p.getControl()
	}
	return p.channels[class]
}
