package outbox

import "mirova.example/viewsync/internal/protocol"

const maxGapCount = 1 << 20

// Gap is unread history: the blocks above After, up to and including Last.
type Gap struct {
	After protocol.Sequence
	Last  protocol.Sequence
}

// Code implements protocol.Codable.
func (g *Gap) Code(c *protocol.Codec) {
	protocol.Uint64(c, &g.After)
	protocol.Uint64(c, &g.Last)
}

// Progress states that the outbox holds every payment that the client key executed in the blocks up
// to and including Cursor, except in Gaps.
type Progress struct {
	Cursor protocol.Sequence
	Gaps   []Gap
	// HasLegacyPayments means that the version 1 payments of the member's other keys are recorded too.
	HasLegacyPayments bool
}

// Code implements protocol.Codable.
func (p *Progress) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.Cursor)
	protocol.List(c, &p.Gaps, maxGapCount)
	c.Bool(&p.HasLegacyPayments)
}
