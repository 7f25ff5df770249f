package peers

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// ReceptionSource describes the connection of one class from peer. size grows with each byte of a message that
// arrives, also of an incomplete one. drainedSize is size as of the last moment at which no message was incomplete.
// A new connection starts both again.
type ReceptionSource func(peer protocol.MemberID, class protocol.Class) (size, drainedSize uint64)

// reception is the state of one connection at the last tick.
type reception struct {
	size, drainedSize uint64
	// progressAt is the last tick before which bytes had arrived.
	progressAt time.Duration
	// drainedAt is the last tick before which the connection had delivered all that it had begun to.
	drainedAt time.Duration
}

func (r *reception) addSample(now time.Duration, size, drainedSize uint64) {
	if size != r.size {
		r.progressAt = now
	}
	if size == drainedSize || drainedSize != r.drainedSize || r.drainedAt == 0 {
		r.drainedAt = now
	}
	r.size = size
	r.drainedSize = drainedSize
}

// SetReceptionSource makes Tick sample the connections that carry payloads. Without a source, none shows progress.
func (t *Table) SetReceptionSource(source ReceptionSource) { t.getReception = source }

func (t *Table) sampleReceptions() {
	if t.getReception == nil {
		return
	}
	now := t.clock.Now()
	for peer := range t.peers {
		for _, class := range [...]protocol.Class{protocol.ClassBatch, protocol.ClassBulk} {
			size, drainedSize := t.getReception(protocol.MemberID(peer), class)
			t.peers[peer].receptions[class].addSample(now, size, drainedSize)
		}
	}
}

// GetProgressAt returns the last tick before which bytes of a message in class had arrived from peer, or 0.
func (t *Table) GetProgressAt(peer protocol.MemberID, class protocol.Class) time.Duration {
	return t.peers[peer].receptions[class].progressAt
}
