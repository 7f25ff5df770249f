package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// maxLaneResponseWeight ends a LaneResponse.
const maxLaneResponseWeight = 256 << 10

// serveLimit bounds the weight of other origins' batches that one peer may fetch, beyond its share of the commits.
var serveLimit = tokenbucket.Limit{Rate: maxLaneResponseWeight, Burst: 2 * protocol.MaxBatchWeight}

// HandleLaneRequest supplies a voter with the verified batches that follow a position, apart from those that it
// has acknowledged or that may still be on their way to it. It answers even with none, since the voter sends its next request only then.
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
