package outbox

import (
	"crypto/ed25519"

	"mirova.example/viewsync/internal/protocol"
)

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
	// Version1Signature is set once the version 1 payments of all the member's keys are recorded. It covers
	// the digest that CheckRecords returns.
	Version1Signature []byte
}

// Code implements protocol.Codable.
func (p *Progress) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.Cursor)
	protocol.List(c, &p.Gaps, maxGapCount)
	c.Bytes(&p.Version1Signature, ed25519.SignatureSize)
}
