package outgoingindex

import (
	"crypto/ed25519"
	"slices"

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

// mergeProgress covers each block that a or b covers, without a signature.
func mergeProgress(a, b Progress) Progress {
	merged := Progress{Cursor: max(a.Cursor, b.Cursor)}
	listUnread := func(p Progress) []Gap { return append(slices.Clone(p.Gaps), Gap{After: p.Cursor, Last: merged.Cursor}) }
	otherGaps := listUnread(b)
	for _, gap := range listUnread(a) {
		for _, other := range otherGaps {
			if shared := (Gap{After: max(gap.After, other.After), Last: min(gap.Last, other.Last)}); shared.After < shared.Last {
				merged.Gaps = append(merged.Gaps, shared)
			}
		}
	}
	return merged
}
