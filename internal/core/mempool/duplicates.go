package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// congestionTimeouts is for how many base timeouts a congestion of this replica's lane or link is remembered.
	congestionTimeouts = 20
	// awaitFactor is the multiple of a congestion's duration for which a leader then awaits every lane, within that memory.
	// One stalled connection thus costs no round trip for long.
	awaitFactor = 8
	// duplicateTimeouts bounds, in base timeouts, how long one batch keeps the copies of its requests from being sent.
	// They stay in the index for as long again, so that a faulty origin cannot prolong that with further batches.
	// It also bounds hold.duration.
	duplicateTimeouts = 10
	// minHeldWeightPerTimeout is the lowest rate of other origins' deliveries for which a member's requests keep waiting.
	minHeldWeightPerTimeout = 8 << 10
	// maxIndexedRequestCount bounds the memory of the index.
	maxIndexedRequestCount = 1 << 16
)

// requestIndex finds the batch that first carried a request. Congestion makes clients time out and repeat their requests
// through other origins, and sending each copy would sustain that congestion.
type requestIndex struct {
	entries map[requestID]*indexEntry
	// queue is in the order of arrival.
	queue []requestID
	// holds is indexed by member, and was last charged at updatedAt.
	holds     []hold
	updatedAt time.Duration
}

// hold is the wait of one member for other batches. Its requests are offered in order, so the waits for their batches add up.
type hold struct {
	// duration is the time for which runs were held, less the refunds for those that other origins have delivered.
	duration time.Duration
	// offeredAt is when a run of the member was last offered. wasApplied is set if one was held since the last tick.
	offeredAt  time.Duration
	wasApplied bool
}

type requestID struct {
	key             protocol.KeyID
	session, number uint64
}

func getRequestID(request *protocol.Request) requestID {
	return requestID{request.Key, request.Session, request.Number}
}

type indexEntry struct {
	digest    protocol.Hash
	batch     protocol.BatchRef
	expiresAt time.Duration
	// committedAt is 0 until a batch with the request has been committed. committedOrigin is the origin of the first.
	committedAt     time.Duration
	committedOrigin protocol.MemberID
}

// wasCongested reports whether this replica's lane or link has recently been congested.
func (l *Lanes) wasCongested() bool { return l.runtime.Now() < l.congestedUntil }

// updateCongestion is called at each tick. Requests are indexed only while wasCongested holds.
func (l *Lanes) updateCongestion(isCongested bool) {
	index, now := &l.requestIndex, l.runtime.Now()
	for ; len(index.queue) > 0 && index.entries[index.queue[0]].expiresAt+duplicateTimeouts*l.committee.BaseTimeout <= now; index.queue = index.queue[1:] {
		delete(index.entries, index.queue[0])
	}
	l.chargeHolds()
	if !isCongested {
		return
	}
	l.awaitsAllLanesUntil = min(max(l.awaitsAllLanesUntil, now)+awaitFactor*l.timing.TickInterval(), now+congestionTimeouts*l.committee.BaseTimeout)
	wasIndexing := l.wasCongested()
	if l.congestedUntil = now + congestionTimeouts*l.committee.BaseTimeout; !wasIndexing {
		for origin := range l.lanes {
			for _, item := range l.lanes[origin].items {
				l.indexRequests(item.Batch)
			}
		}
	}
}

// chargeHolds adds the time since the last tick to each hold that applied in it, and resets those with no waiting run.
func (l *Lanes) chargeHolds() {
	index, now := &l.requestIndex, l.runtime.Now()
	for member := range index.holds {
		if h := &index.holds[member]; h.wasApplied {
			h.duration, h.wasApplied = h.duration+now-index.updatedAt, false
		} else if now-h.offeredAt > l.committee.BaseTimeout {
			h.duration = 0
		}
	}
	index.updatedAt = now
}

func (l *Lanes) getHold(run protocol.Run) *hold {
	return &l.requestIndex.holds[l.committee.GetQuotaIndex(run[0].Key)]
}

// refundHoldTime takes a run that another batch has delivered, and refunds its time at half of an equal share of the
// commit rate. A member's requests thus keep waiting only for origins that deliver them at that rate.
func (l *Lanes) refundHoldTime(run protocol.Run) {
	weightPerTimeout := max(l.timing.GetWeightPerBaseTimeout()/(2*l.committee.VoterCount()), minHeldWeightPerTimeout)
	h := l.getHold(run)
	h.duration = max(h.duration-l.committee.BaseTimeout*time.Duration(run.Weight())/time.Duration(weightPerTimeout), 0)
}

func (l *Lanes) indexRequests(batch *protocol.Batch) {
	index := &l.requestIndex
	if !l.wasCongested() || len(index.queue)+len(batch.Requests) > maxIndexedRequestCount {
		return
	}
	expiresAt := l.runtime.Now() + duplicateTimeouts*l.committee.BaseTimeout
	for _, request := range batch.ListRequests() {
		if id := getRequestID(request); index.entries[id] == nil {
			index.entries[id], index.queue = &indexEntry{digest: request.Digest, batch: batch.BatchRef, expiresAt: expiresAt}, append(index.queue, id)
		}
	}
}

// recordCommittedRequests takes a committed batch.
func (l *Lanes) recordCommittedRequests(batch *protocol.Batch) {
	if len(l.requestIndex.queue) == 0 {
		return
	}
	now := l.runtime.Now()
	for _, request := range batch.ListRequests() {
		if entry := l.requestIndex.entries[getRequestID(request)]; entry != nil && entry.digest == request.Digest && entry.committedAt == 0 {
			entry.committedAt, entry.committedOrigin = now, batch.Origin
		}
	}
}

// expireEarlyRequests ends the entries of requests that were ordered before their predecessors. Those had no effect, so
// their next copy is no duplicate.
func (l *Lanes) expireEarlyRequests(replies []protocol.Reply) {
	if len(l.requestIndex.queue) == 0 {
		return
	}
	for index := range replies {
		if reply := &replies[index]; reply.Status == protocol.ReplyOutOfOrder {
			if entry := l.findIndexEntry(requestID{reply.Key, reply.Session, reply.Number}); entry != nil {
				entry.expiresAt = l.runtime.Now()
			}
		}
	}
}

func (l *Lanes) findIndexEntry(id requestID) *indexEntry {
	if entry := l.requestIndex.entries[id]; entry != nil && l.runtime.Now() < entry.expiresAt {
		return entry
	}
	return nil
}

// findDuplicates reports whether an offered run must wait for another batch, and whether all of it has just been committed.
func (l *Lanes) findDuplicates(run protocol.Run) (isHeld, areAllCommitted bool) {
	isAnyUnordered, areAllCommitted := l.lookUpRun(run)
	h := l.getHold(run)
	h.offeredAt = l.runtime.Now()
	if isHeld = isAnyUnordered && h.duration < duplicateTimeouts*l.committee.BaseTimeout; isHeld {
		h.wasApplied = true
	}
	return isHeld, areAllCommitted
}

// lookUpRun reports whether an unordered batch probably carries a request of run, and whether all have just been committed.
func (l *Lanes) lookUpRun(run protocol.Run) (isAnyUnordered, areAllCommitted bool) {
	areAllCommitted = true
	for _, request := range run {
		entry := l.findIndexEntry(getRequestID(request))
		isKnown := entry != nil && entry.digest == request.Digest
		if isKnown && entry.committedAt == 0 && l.findItem(&entry.batch) != nil {
			return true, false
		}
		areAllCommitted = areAllCommitted && isKnown && entry.committedAt > 0
	}
	return !areAllCommitted && l.mayBeInTransit(run[0]), areAllCommitted
}

// mayBeInTransit reports whether another origin has just delivered the predecessor of request. Origins that have queued
// the same backlog of a session would otherwise each send every request of it at the same time.
func (l *Lanes) mayBeInTransit(request *protocol.Request) bool {
	id := getRequestID(request)
	id.number--
	entry := l.findIndexEntry(id)
	return entry != nil && entry.committedAt > 0 && entry.committedOrigin != l.peers.Self() &&
		l.timing.GetPayloadWait(entry.committedAt) < l.timing.GetPushTimeout()
}
