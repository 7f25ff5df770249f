package execution

import "mirova.example/viewsync/internal/protocol"

// cacheHead is the position of the oldest cached reply of the session at sessionIndex.
type cacheHead struct {
	sequence            protocol.Sequence
	index, sessionIndex uint32
}

func (a cacheHead) precedes(b cacheHead) bool {
	return a.sequence < b.sequence || a.sequence == b.sequence && (a.index < b.index || a.index == b.index && a.sessionIndex < b.sessionIndex)
}

// siftDown restores the order of a binary min-heap below parent. With container/heap, an eviction takes twice as long.
func siftDown(heads []cacheHead, parent int) {
	for child := 2*parent + 1; child < len(heads); parent, child = child, 2*child+1 {
		if child+1 < len(heads) && heads[child+1].precedes(heads[child]) {
			child++
		}
		if !heads[child].precedes(heads[parent]) {
			return
		}
		heads[parent], heads[child] = heads[child], heads[parent]
	}
}

func (k *keyState) getCacheHead(sessionIndex uint32) cacheHead {
	oldest := k.sessions[sessionIndex].cache.getOutcome(0)
	return cacheHead{oldest.sequence, oldest.index, sessionIndex}
}

// dropOldestReplies reduces cachedBytes to at most limit. It visits each session once, since one large reply
// can evict a thousand small ones.
func (k *keyState) dropOldestReplies(limit int) {
	heads := make([]cacheHead, 0, MaxSessionsPerKey)
	for index := range k.sessions {
		if k.sessions[index].cache.getCount() > 0 {
			heads = append(heads, k.getCacheHead(uint32(index)))
		}
	}
	for parent := len(heads)/2 - 1; parent >= 0; parent-- {
		siftDown(heads, parent)
	}
	for k.cachedBytes > limit {
		cache := &k.sessions[heads[0].sessionIndex].cache
		k.cachedBytes -= cache.getSize()
		cache.dropReplies(1)
		if k.cachedBytes += cache.getSize(); cache.getCount() == 0 {
			heads[0], heads = heads[len(heads)-1], heads[:len(heads)-1]
		} else {
			heads[0] = k.getCacheHead(heads[0].sessionIndex)
		}
		siftDown(heads, 0)
	}
}
