package execution

import (
	"math"

	"mirova.example/viewsync/internal/protocol"
)

const snapshotVersion = 1

// snapshotHeader begins the executor's chunks, which the application's chunks follow.
type snapshotHeader struct {
	applicationChunkCount uint32
}

const snapshotHeaderSize = 5

func (h *snapshotHeader) Code(c *protocol.Codec) {
	version := uint8(snapshotVersion)
	protocol.Uint8(c, &version)
	if version != snapshotVersion {
		c.Fail("snapshot has version %d, expected %d", version, snapshotVersion)
	}
	protocol.Uint32(c, &h.applicationChunkCount)
}

func (s *state) Code(c *protocol.Codec) {
	protocol.Uint64(c, &s.instructionCount)
	c.Fixed(s.resultChain[:])
	protocol.List(c, &s.keys, math.MaxUint16+1)
}

func (k *keyState) Code(c *protocol.Codec) {
	protocol.Uint64(c, &k.highestSession)
	protocol.Uint64(c, &k.lastExecutedSequence)
	protocol.Uint64(c, &k.useCount)
	protocol.List(c, &k.sessions, MaxSessionsPerKey)
	if !c.IsDecoding() {
		return
	}
	var previous uint64
	for index := range k.sessions {
		s := &k.sessions[index]
		if s.number <= previous || s.number > k.highestSession || s.nextNumber <= uint64(s.cache.getCount()) {
			c.Fail("session %d is out of order, above the highest session %d, or has more replies than requests", s.number, k.highestSession)
		}
		previous = s.number
		k.cachedBytes += s.cache.getSize()
	}
}

func (s *session) Code(c *protocol.Codec) {
	protocol.Uint64(c, &s.number)
	s.registration.Code(c)
	protocol.Uint64(c, &s.previousSequence)
	protocol.Uint64(c, &s.lastUse)
	protocol.Uint64(c, &s.nextNumber)
	s.cache.Code(c)
}

func (o *outcome) Code(c *protocol.Codec) {
	c.Fixed(o.digest[:])
	protocol.Uint64(c, &o.sequence)
	protocol.Uint32(c, &o.index)
}

func (c *replyCache) Code(codec *protocol.Codec) {
	type cachedReply struct {
		outcome outcome
		results []byte
	}
	replies := make([]cachedReply, c.getCount())
	for index := range replies {
		replies[index] = cachedReply{outcome: c.getOutcome(index), results: c.getResults(index)}
	}
	protocol.ListFunc(codec, &replies, MaxCachedBytesPerKey/CachedReplyOverhead, func(reply *cachedReply) {
		reply.outcome.Code(codec)
		codec.Bytes(&reply.results, protocol.MaxReplyResultsSize)
	})
	if codec.IsDecoding() {
		for _, reply := range replies {
			c.appendReply(reply.outcome, reply.results)
		}
	}
}
