package execution

import (
	"math"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// Limits of each client key. No key can evict the sessions or replies of another.
const (
	// MaxSessionsPerKey is the number of open sessions. One more evicts the least recently used.
	MaxSessionsPerKey = 1024
	// MaxCachedBytesPerKey bounds the unacknowledged replies. Beyond it, the oldest are dropped.
	MaxCachedBytesPerKey = 2 << 20
	// From protocol version 2 on, all keys together cache at most sharedCacheBytes beyond reservedCacheBytes
	// each. Every capture encodes the caches, and every state transfer carries them.
	reservedCacheBytes, sharedCacheBytes = 256 << 10, 4 << 20
	// CachedReplyOverhead is what a cached reply counts in addition to its results.
	CachedReplyOverhead = 48
)

type keyState struct {
	// highestSession is the highest session number ever opened. It survives eviction.
	highestSession uint64
	// lastExecutedSequence is the last block in which the key executed an instruction.
	lastExecutedSequence protocol.Sequence
	// useCount counts registrations and executed requests. Replayed requests do not count.
	useCount uint64
	// sessions is in ascending order of number.
	sessions []session
	// cachedBytes is the sum of the sizes of the sessions' caches.
	cachedBytes int
	// predecessor is the key whose sessions this one continues, or 0.
	predecessor protocol.KeyID
}

type session struct {
	number       uint64
	registration outcome
	// previousSequence is the key's lastExecutedSequence at the registration.
	previousSequence protocol.Sequence
	// lastUse is the key's useCount at the registration or the latest executed request.
	lastUse    uint64
	nextNumber uint64
	// cache holds the replies to the requests directly before nextNumber.
	cache replyCache
}

// outcome says where a request took effect.
type outcome struct {
	digest   protocol.Hash
	sequence protocol.Sequence
	time     protocol.Timestamp
	index    uint32
}

func (o outcome) fillReply(reply *protocol.Reply, results []byte) {
	reply.Status, reply.Results = protocol.ReplyExecuted, results
	reply.Sequence, reply.Time, reply.Index = o.sequence, o.time, o.index
}

func (k *keyState) findSession(number uint64) (index int, isOpen bool) {
	// slices.BinarySearchFunc would copy a session for each comparison.
	low, high := 0, len(k.sessions)
	for low < high {
		if middle := (low + high) / 2; k.sessions[middle].number < number {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low, low < len(k.sessions) && k.sessions[low].number == number
}

func getSessionLimit(key protocol.KeyID) int {
	if key.IsParticipant() {
		return MaxSessionsPerParticipantKey
	}
	return MaxSessionsPerKey
}

func (k *keyState) addSession(number uint64, registration outcome, sessionLimit int) {
	if len(k.sessions) == sessionLimit {
		oldest := 0
		for index := range k.sessions {
			if k.sessions[index].lastUse < k.sessions[oldest].lastUse {
				oldest = index
			}
		}
		k.removeSessions(oldest, oldest+1)
	}
	k.highestSession = number
	k.useCount++
	k.sessions = append(k.sessions, session{
		number: number, registration: registration, previousSequence: k.lastExecutedSequence, lastUse: k.useCount, nextNumber: 1,
	})
}

func (k *keyState) removeSessions(start, end int) {
	for index := start; index < end; index++ {
		k.cachedBytes -= k.sessions[index].cache.getSize()
	}
	k.sessions = slices.Delete(k.sessions, start, end)
}

// inheritSessions continues the sessions of a replaced key, so that a rotation leaves no outcome unknown. It
// skips the upper half of the numbers, which whoever held that key could have used up.
func (k *keyState) inheritSessions(predecessor protocol.KeyID, replaced *keyState) {
	k.predecessor, k.useCount = predecessor, replaced.useCount
	for _, s := range replaced.sessions {
		if s.number <= math.MaxInt64 {
			k.sessions, k.highestSession = append(k.sessions, s), s.number
			k.cachedBytes += s.cache.getSize()
		}
	}
}

// completeRequest records that s executed its next request.
func (k *keyState) completeRequest(s *session, acknowledged uint64, executed outcome, results []byte) {
	k.cachedBytes -= s.cache.getSize()
	if first := s.getFirstCachedNumber(); acknowledged >= first {
		s.cache.dropReplies(int(min(acknowledged, s.nextNumber-1) + 1 - first))
	}
	s.cache.appendReply(executed, results)
	k.cachedBytes += s.cache.getSize()
	k.useCount++
	s.lastUse = k.useCount
	s.nextNumber++
}

func (k *keyState) getExcessBytes() int { return max(k.cachedBytes-reservedCacheBytes, 0) }

// recountExcessBytes sets excessBytes from keys.
func (s *state) recountExcessBytes() {
	s.excessBytes = 0
	for index := range s.keys {
		s.excessBytes += s.keys[index].getExcessBytes()
	}
}

// trimCache drops the oldest replies of key that exceed its limit. excessBytes must not include key.
func (s *state) trimCache(key *keyState) {
	limit := MaxCachedBytesPerKey
	if s.committee.Version >= protocol.Version2 {
		limit = min(limit, reservedCacheBytes+max(sharedCacheBytes-s.excessBytes, 0))
	}
	if key.cachedBytes > limit {
		key.dropOldestReplies(limit)
	}
}

func (s *session) getFirstCachedNumber() uint64 { return s.nextNumber - uint64(s.cache.getCount()) }

// repeatReply answers a request whose number is below nextNumber. predecessor may have signed the
// copy that executed.
func (s *session) repeatReply(request *protocol.Request, predecessor protocol.KeyID, reply *protocol.Reply) {
	reply.Status = protocol.ReplyOutcomeUnknown
	if first := s.getFirstCachedNumber(); request.Number >= first {
		index := int(request.Number - first)
		if cached := s.cache.getOutcome(index); cached.digest == request.Digest || !request.Key.IsParticipant() && cached.digest == request.ComputeDigest(predecessor) {
			cached.fillReply(reply, s.cache.getResults(index))
		}
	}
}
