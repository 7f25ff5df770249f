package query

import (
	"mirova.example/viewsync/internal/protocol"
)

// A feed pushes the instructions that concern one member to that member, as each replica executes them. A replica answers
// KindFeed with a response that has no last part. Each part begins with a FeedPartType. See journal/reservation-feed.md.

// FeedMode is Request.Index of KindFeed.
type FeedMode uint32

// The modes.
const (
	// FeedOff ends the member's subscription with ID Request.Listing.
	FeedOff FeedMode = iota
	// FeedDigests subscribes to the digest of each FeedPage.
	FeedDigests
	// FeedPages subscribes to the pages. The replica still sends only the digest of one that it cannot afford.
	FeedPages
)

// FeedPartType says what the rest of a part holds.
type FeedPartType = byte

// The types.
const (
	// FeedPartDigest has the SHA-256 hash of an encoded FeedPage.
	FeedPartDigest FeedPartType = iota
	// FeedPartFragment has bytes of an encoded FeedPage that later parts continue, and FeedPartEnd has its last ones.
	FeedPartFragment
	FeedPartEnd
)

const (
	// MaxFeedPageSize bounds the encoding of a page that is sent.
	MaxFeedPageSize = 2 << 20
	// FeedPageLength divides the sequence of each block that ends a page although it has no entry.
	FeedPageLength = 8
)

// FeedPage holds the entries of a member's feed in the blocks First through Last, which are all in block Last. A page ends
// with each block that has an entry, and with each multiple of FeedPageLength, so correct replicas make equal pages.
type FeedPage struct {
	First, Last protocol.Sequence
	// Time is that of block Last. Decoding copies both to each entry.
	Time    protocol.Timestamp
	Entries []Entry
}

// Code implements protocol.Codable.
func (p *FeedPage) Code(c *protocol.Codec) {
	protocol.Uint64(c, &p.First)
	protocol.Uint64(c, &p.Last)
	protocol.Uint64(c, &p.Time)
	protocol.ListFunc(c, &p.Entries, maxPageEntries, func(entry *Entry) {
		protocol.Uint32(c, &entry.Index)
		protocol.Uint16(c, &entry.Member)
		c.Bytes(&entry.Instruction, protocol.MaxRequestSize)
		c.Bytes(&entry.Result, protocol.FailureResultSize)
		if c.IsDecoding() {
			entry.Sequence = p.Last
			entry.Time = p.Time
		}
	})
}

// DecodeFeedRequest returns the request in payload, and whether that is valid and of KindFeed.
func DecodeFeedRequest(payload []byte) (request Request, isFeed bool) {
	const kindOffset = 1
	if len(payload) <= kindOffset || Kind(payload[kindOffset]) != KindFeed {
		return request, false
	}
	err := protocol.Decode(payload, &request)
	return request, err == nil && FeedMode(request.Index) <= FeedPages
}
