package execution

import (
	"math"

	"mirova.example/viewsync/internal/protocol"
)

// snapshotHeader begins the executor's chunks, which the application's chunks follow.
type snapshotHeader struct {
	// version is the protocol version of the next block. It selects the layout of the state.
	version               protocol.Version
	applicationChunkCount uint32
}

const snapshotHeaderSize = 5

func (h *snapshotHeader) Code(c *protocol.Codec) {
	protocol.Uint8(c, &h.version)
	if h.version < protocol.Version1 || h.version > protocol.MaxVersion {
		c.Fail("snapshot has version %d, expected %d to %d", h.version, protocol.Version1, protocol.MaxVersion)
	}
	protocol.Uint32(c, &h.applicationChunkCount)
}

// stateEncoding is a state in the layout of one version.
type stateEncoding struct {
	*state
	version protocol.Version
}

// Code requires that the committee of a state to decode is the genesis committee.
func (s stateEncoding) Code(c *protocol.Codec) {
	if s.version >= protocol.Version2 {
		// The last block of the previous epoch holds the configuration.
		var base *protocol.Block
		if s.committee.Epoch > 0 {
			base = s.committee.Base
		}
		protocol.Optional(c, &base)
		if c.IsDecoding() && base != nil {
			s.committee = s.committee.GetNext(base)
		}
		protocol.Uint64(c, &s.sequence)
		protocol.Uint64(c, &s.time)
		s.governance.Code(c, s.committee)
	}
	protocol.Uint64(c, &s.instructionCount)
	c.Fixed(s.resultChain[:])
	protocol.ListFunc(c, &s.keys, math.MaxUint16+1, func(key *keyState) { key.code(c, s.version) })
	if c.IsDecoding() {
		s.recountExcessBytes()
	}
	// The encoding ends after the last of these two sections that is not empty.
	hasOfflineKeys := len(s.governance.GetOfflineKeys()) > 0
	if s.version >= protocol.Version5 && (len(s.participantKeys.keys) > 0 || hasOfflineKeys || c.HasInput()) {
		s.governance.CodeParticipants(c)
		s.participantKeys.code(c, s.governance.GetParticipants())
		if hasOfflineKeys || c.HasInput() {
			s.governance.CodeOfflineKeys(c)
		}
	}
	if c.IsDecoding() && (s.version != s.committee.Version || len(s.keys) != len(s.committee.ClientKeys)) {
		c.Fail("snapshot has version %d and %d client keys, expected version %d and %d keys",
			s.version, len(s.keys), s.committee.Version, len(s.committee.ClientKeys))
	}
}

func (k *keyState) code(c *protocol.Codec, version protocol.Version) {
	protocol.Uint64(c, &k.highestSession)
	protocol.Uint64(c, &k.lastExecutedSequence)
	protocol.Uint64(c, &k.useCount)
	if version >= protocol.Version2 {
		protocol.Uint16(c, &k.predecessor)
	}
	protocol.ListFunc(c, &k.sessions, MaxSessionsPerKey, func(s *session) { s.code(c, version) })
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

func (s *session) code(c *protocol.Codec, version protocol.Version) {
	protocol.Uint64(c, &s.number)
	s.registration.code(c, version)
	protocol.Uint64(c, &s.previousSequence)
	protocol.Uint64(c, &s.lastUse)
	protocol.Uint64(c, &s.nextNumber)
	s.cache.code(c, version)
}

func (o *outcome) code(c *protocol.Codec, version protocol.Version) {
	c.Fixed(o.digest[:])
	protocol.Uint64(c, &o.sequence)
	protocol.Uint32(c, &o.index)
	if version >= protocol.Version2 {
		protocol.Uint64(c, &o.time)
	}
}

func (c *replyCache) code(codec *protocol.Codec, version protocol.Version) {
	type cachedReply struct {
		outcome outcome
		results []byte
	}
	replies := make([]cachedReply, c.getCount())
	for index := range replies {
		replies[index] = cachedReply{outcome: c.getOutcome(index), results: c.getResults(index)}
	}
	protocol.ListFunc(codec, &replies, MaxCachedBytesPerKey/CachedReplyOverhead, func(reply *cachedReply) {
		reply.outcome.code(codec, version)
		codec.Bytes(&reply.results, protocol.MaxReplyResultsSize)
	})
	if codec.IsDecoding() {
		for _, reply := range replies {
			c.appendReply(reply.outcome, reply.results)
		}
	}
}
