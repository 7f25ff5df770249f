package transport

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// selectChannel returns the channel that carries payload, a message of class, or nil if the peer's wire version lacks its kind.
func (p *peer) selectChannel(outbox *Outbox, class protocol.Class, payload []byte) *channel {
	control := p.getControl().current.Load()
	isRelease := control != nil && control.wireVersion == protocol.MinWireVersion
	switch {
	case isRelease && protocol.Kind(payload[0]) >= protocol.ReleasedKindCount:
		return nil
	case isRelease || control == nil || !protocol.MayUseControlClass(payload):
		return p.channels[class]
	}
	// A batch saves a write only beside another frame, and must not lengthen a queue of votes.
	sharesWrite := slices.Contains(outbox.connections[protocol.ClassControl], control.Connection)
	if sharesWrite && control.QueuedSize() < protocol.MaxControlBatchSize {
		return p.getControl()
	}
	return p.channels[class]
}
