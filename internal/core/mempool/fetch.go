package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

const (
	// maxLaneResponseWeight ends a LaneResponse.
	maxLaneResponseWeight = 256 << 10
	// maxFetchDoublings bounds the peers that are asked for one lane at once to 16.
	maxFetchDoublings = 4
)

// serveLimit bounds the weight of other origins' batches that one peer may fetch, beyond its share of the commits.
var serveLimit = tokenbucket.Limit{Rate: maxLaneResponseWeight, Burst: 2 * protocol.MaxBatchWeight}

// laneFetch is the state of the requests for one lane.
type laneFetch struct {
	lastRoundAt time.Duration
	lastAsked   int
}

// findMissing returns the first position of run at which this replica lacks the acknowledged batch. A run below
// the incarnation of its own is of no use, and neither is the rest of one after a shared gap or a conflict.
func (a *Availability) findMissing(run *protocol.HeldRun) (position protocol.Position, found bool) {
	lane, position := &a.lanes[run.First.Origin], run.First.Position
	if head := lane.findSuccessor(lane.committed, a.mayContinueRun); position.IsTooFarAbove(lane.committed) || head != nil && position.Incarnation < head.Position.Incarnation {
		return position, false
	}
	index, _ := lane.search(position)
	for _, prefix := range run.DigestPrefixes {
		var item *Item
		if index < len(lane.items) && lane.items[index].Position == position {
			item, index = lane.items[index], index+1
		}
		switch {
		case position.Compare(lane.committed) <= 0:
		case item == nil && prefix == 0 || item != nil && item.isConflicting:
			return position, false
		case item == nil || prefix != 0 && item.GetDigestPrefix() != prefix:
			return position, true
		}
		position.Number++
	}
	return position, false
}

// scheduleFetch notes since when the peer of c has acknowledged a missing batch. An origin cannot restart that
// wait by sending one batch at a time.
func (a *Availability) scheduleFetch(c *claim) {
	missing, found := a.findMissing(&c.HeldRun)
	if c.mayAsk = found; !found {
		c.awaited = protocol.Position{}
	} else if missing.Incarnation == c.awaited.Incarnation && missing.Number > c.awaited.Number || c.awaited.Compare(a.lanes[c.First.Origin].committed) <= 0 {
		c.awaited, c.awaitedAt = c.GetLast(), a.runtime.Now()
	}
}

// RecordPush measures by how much a pushed batch has trailed its sender's acknowledgment of it. The delay of a relay
// does not count, because a faulty origin can cause it.
func (a *Availability) RecordPush(from protocol.MemberID, batch *protocol.Batch) {
	switch c := a.findClaim(batch.Origin, from); {
	case c == nil:
	case c.awaited.Incarnation == batch.Position.Incarnation && c.awaited.Number >= batch.Position.Number:
		delay := a.runtime.Now() - c.awaitedAt
		if delay > a.timing.GetPushTimeout() {
			a.peers.RecordLatePayload()
		}
		if batch.Origin == from {
			a.peers.RecordPayloadDelay(from, delay)
		}
	case !c.Covers(&batch.BatchRef) && batch.Position.Compare(a.lanes[batch.Origin].committed) > 0:
		a.peers.RecordTimelyPayload(from, int(batch.Size))
	}
}

// getQueueAllowance returns the part of a fetch timeout that allows for full links. The leader waits only while its link is
// busy, because followers do not know its earlier delays and would suspect it for a batch that it has yet to fetch.
func (a *Availability) getQueueAllowance() time.Duration {
	if a.isLeader {
		return a.timing.GetBusyQueueAllowance()
	}
	return a.timing.GetQueueAllowance()
}

// getFetchThreshold returns the time by which a claim of a missing batch must have begun for a fetch: a push timeout
// ago if f+1 had, or else a status interval earlier. Until then its copies may be queued on the uplink of its origin or relay.
func (a *Availability) getFetchThreshold(claims []claim) (threshold time.Duration, isDue bool) {
	threshold = a.runtime.Now() - a.timing.GetPushTimeout() - a.getQueueAllowance()
	earlier, holderCount := threshold-a.timing.StatusInterval(), 0
	for index := range claims {
		c := &claims[index]
		if !c.mayAsk || c.awaitedAt > threshold {
			continue
		}
		if a.scheduleFetch(c); c.mayAsk && c.awaitedAt <= threshold {
			holderCount, isDue = holderCount+1, isDue || c.awaitedAt <= earlier
		}
	}
	if holderCount >= a.committee.WeakQuorum() {
		return threshold, true
	}
	return earlier, isDue
}

// FetchMissingBatches sends the next round of requests for each lane in which a fetch is due.
func (a *Availability) FetchMissingBatches() {
	now, interval := a.runtime.Now(), a.timing.GetPushTimeout()+a.getQueueAllowance()-a.timing.TickInterval()
	for origin, claims := range a.claims {
		fetch := &a.fetches[origin]
		if a.state != protocol.ReceiverCurrent || now-fetch.lastRoundAt < interval {
			continue
		}
		threshold, isDue := a.getFetchThreshold(claims)
		if !isDue {
			continue
		}
		// A correct origin always answers.
		askedCount := a.requestLane(origin, origin)
		for offset, first := 0, fetch.lastAsked+1; offset < len(claims); offset++ {
			// The size of a round that includes a peer doubles with the age of its own claim, which no other peer can
			// change. So f false claims cost log2(f)+1 rounds.
			peer := (int(a.peers.Self()) + first + offset) % len(claims)
			age := threshold - claims[peer].awaitedAt
			if age >= 0 && askedCount < 1<<min(age/interval, maxFetchDoublings) && a.requestLane(origin, peer) > 0 {
				askedCount, fetch.lastAsked = askedCount+1, first+offset
			}
		}
		fetch.lastRoundAt = now
	}
}

// requestLane asks peer if it has acknowledged a missing batch of origin and owes no overdue response. It returns the
// number of requests sent.
func (a *Availability) requestLane(origin, peer int) int {
	c := &a.claims[origin][peer]
	missing, found := a.findMissing(&c.HeldRun)
	if !found || !c.mayAsk || a.peers.GetLaneResponseWait(protocol.MemberID(peer)) > a.timing.GetBatchLag() {
		return 0
	}
	c.mayAsk = false
	missing.Number--
	a.runtime.Mark("lane_requested")
	a.peers.RecordLaneRequest(protocol.MemberID(peer))
	a.runtime.Send(protocol.MemberID(peer), &protocol.LaneRequest{After: protocol.LanePosition{Origin: c.First.Origin, Position: missing}})
	return 1
}

// HandleLaneRequest supplies a voter with the verified batches that follow a position, apart from those that it
// has acknowledged or that may still be on their way to it. It answers even with none, since the voter measures the delay.
func (a *Availability) HandleLaneRequest(from protocol.MemberID, request *protocol.LaneRequest) {
	// Each committed byte lets a peer fetch relayShareFactor equal shares of one.
	refillTime := a.runtime.Now() + time.Duration(relayShareFactor*a.committedWeight/float64(a.committee.Quorum())/serveLimit.Rate*float64(time.Second))
	budget := &a.serveBudgets[from]
	if !a.committee.IsVoter(request.After.Origin) || budget.GetTokens(refillTime, serveLimit) <= 0 {
		a.sendVerifiedPrefix(from, nil)
		return
	}
	var items []*Item
	weight, isClaimStale, now, c := 0, false, a.runtime.Now(), a.findClaim(request.After.Origin, from)
	if now-c.servedAt > a.timing.NetworkTimeout() {
		c.served = protocol.Position{}
	}
	for item := range a.lanes[request.After.Origin].listSuccessors(request.After.Position, a.mayContinueRun) {
		// The peer has waited for the batch that this one supersedes. A faulty origin could supersede each in time.
		age, isSuperseding := now-item.receivedAt, item.Position.Number == 1 && item.Position.Incarnation > request.After.Position.Incarnation
		if !isSuperseding && (age < a.timing.GetPushTimeout() || item.Origin == a.peers.Self() && !item.isRelayed && age < a.timing.NetworkTimeout()/2) {
			break
		}
		// A peer that asks for a batch which it has acknowledged has lost its lane, and an empty one is not announced.
		isClaimStale = isClaimStale || c.Covers(&item.BatchRef) && item.Position.Follows(request.After.Position)
		if c.Covers(&item.BatchRef) && !isClaimStale || item.Position.Compare(c.served) <= 0 {
			continue
		}
		c.served, c.servedAt = item.Position, now
		a.requireVerified(item)
		if items, weight = append(items, item), weight+int(item.Weight); weight >= maxLaneResponseWeight {
			break
		}
	}
	budget.Take(refillTime, serveLimit, float64(weight))
	if slices.ContainsFunc(items, func(item *Item) bool { return !isVerified(item) }) {
		a.runtime.After(a.timing.TickInterval()/4, func() { a.sendVerifiedPrefix(from, items) })
	} else {
		a.sendVerifiedPrefix(from, items)
	}
}

func (a *Availability) sendVerifiedPrefix(to protocol.MemberID, items []*Item) {
	var response protocol.LaneResponse
	for index := 0; index < len(items) && isVerified(items[index]); index++ {
		response.Batches = append(response.Batches, items[index].Batch)
	}
	a.runtime.Send(to, &response)
}
