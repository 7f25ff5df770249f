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
	// maxUrgentResponseWeight replaces it for the leader's pending commits, of which a full block must arrive within one
	// deadline. With one more batch, it fits a message of protocol.ClassBatch.
	maxUrgentResponseWeight = 1 << 20
)

// serveLimit bounds the weight of other origins' batches that one peer may fetch, beyond its share of the commits.
var serveLimit = tokenbucket.Limit{Rate: maxLaneResponseWeight, Burst: 2 * protocol.MaxBatchWeight}

// urgentServeLimit replaces serveLimit for the leader. Its burst exceeds what this replica holds of one lane by default.
var urgentServeLimit = tokenbucket.Limit{Rate: serveLimit.Rate, Burst: 2 * protocol.MaxBlockWeight}

// HandleLaneRequest supplies a voter with the verified batches that follow a position, apart from those that it
// has acknowledged or that may still be on their way to it. It answers even with none, since the voter sends its next request only then.
func (a *Availability) HandleLaneRequest(from protocol.MemberID, request *protocol.LaneRequest) {
	// Each committed byte lets a peer fetch relayShareFactor equal shares of one.
	refillTime := a.runtime.Now() + time.Duration(relayShareFactor*a.committedWeight/float64(a.committee.Quorum())/serveLimit.Rate*float64(time.Second))
	budget, limit := &a.serveBudgets[from], serveLimit
	if a.FetchesUrgently(from) {
		budget, limit = &a.urgentServeBudgets[from], urgentServeLimit
	}
	if !a.committee.IsVoter(request.After.Origin) || budget.GetTokens(refillTime, limit) <= 0 {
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
		isSuperseding := item.Position.Number == 1 && item.Position.Incarnation > request.After.Position.Incarnation
		if !isSuperseding && a.mayBeInTransit(item, from) {
			break
		}
		// A peer that asks for a batch which it has acknowledged has lost its lane, and an empty one is not announced.
		isClaimStale = isClaimStale || c.Covers(&item.BatchRef) && item.Position.Follows(request.After.Position)
		if c.Covers(&item.BatchRef) && !isClaimStale || item.Position.Compare(c.served) <= 0 {
			continue
		}
		c.served, c.servedAt = item.Position, now
		a.requireVerified(item)
		items = append(items, item)
		weight += int(item.Weight)
		if weight >= maxUrgentResponseWeight || weight >= maxLaneResponseWeight && !a.isUrgent(item, from) {
			break
		}
	}
	budget.Take(refillTime, limit, float64(weight))
	if slices.ContainsFunc(items, func(item *Item) bool { return !isVerified(item) }) {
		a.runtime.After(a.timing.TickInterval()/4, func() { a.sendVerifiedPrefix(from, items) })
	} else {
		a.sendVerifiedPrefix(from, items)
	}
}

// mayBeInTransit reports whether the pushed copy of item may still reach peer in time.
func (a *Availability) mayBeInTransit(item *Item, peer protocol.MemberID) bool {
	age := a.runtime.Now() - item.receivedAt
	isSentDirectly := item.Origin == a.peers.Self() && !item.isRelayed
	if isSentDirectly && age < a.timing.NetworkTimeout()/2 {
		return true
	}
	return age < a.timing.GetLaneTimeout(a.isUrgent(item, peer))
}

// isUrgent reports whether peer fetches urgently, and this replica has started its deadline for item.
func (a *Availability) isUrgent(item *Item, peer protocol.MemberID) bool {
	return a.FetchesUrgently(peer) && item.pendingSince > 0
}

func (a *Availability) sendVerifiedPrefix(to protocol.MemberID, items []*Item) {
	var response protocol.LaneResponse
	for index := 0; index < len(items) && isVerified(items[index]); index++ {
		response.Batches = append(response.Batches, items[index].Batch)
	}
	a.runtime.Send(to, &response)
}
