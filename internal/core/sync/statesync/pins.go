package statesync

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// pinTimeouts is the number of timeouts for which a pin outlives its last renewal.
const pinTimeouts = 10

type pin struct {
	sequence  protocol.Sequence
	renewedAt time.Duration
}

// pinTable holds the one checkpoint that each member is fetching.
type pinTable struct {
	Config
	pins []pin
}

func (t *pinTable) enterEpoch() { t.pins = peers.ExtendList(t.pins, t.Peers.Committee()) }

func (t *pinTable) setPin(peer protocol.MemberID, sequence protocol.Sequence) {
	t.pins[peer] = pin{sequence: sequence, renewedAt: t.Runtime.Now()}
}

// isSuperseded reports whether peer has just pinned a later checkpoint than that at sequence.
func (t *pinTable) isSuperseded(peer protocol.MemberID, sequence protocol.Sequence) bool {
	p := t.pins[peer]
	return p.sequence > sequence && t.Runtime.Now()-p.renewedAt < offerTimeouts*t.Peers.Timing().NetworkTimeout()
}

func (t *pinTable) getPin(peer protocol.MemberID) protocol.Sequence { return t.pins[peer].sequence }

func (t *pinTable) isPinned(s *snapshot) bool {
	oldest := max(t.Runtime.Now()-pinTimeouts*t.Peers.Timing().NetworkTimeout(), 0)
	return slices.ContainsFunc(t.pins, func(p pin) bool { return p.sequence == s.checkpoint.Sequence && p.renewedAt > oldest })
}
