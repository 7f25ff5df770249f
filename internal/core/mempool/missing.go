package mempool

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/sync/fetch"
	"mirova.example/viewsync/internal/protocol"
)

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

// ListLaneSources returns the peers from which batches of origin are due. A batch is due a push timeout after f+1 peers
// have acknowledged it, or a status interval later if fewer have. Until then its copies may be queued on the uplink
// of its origin or relay.
func (a *Availability) ListLaneSources(origin protocol.MemberID) (sources []fetch.LaneSource) {
	if a.state != protocol.ReceiverCurrent || !a.committee.IsVoter(a.peers.Self()) {
		return nil
	}
	for peer := range a.claims[origin] {
		if source, isDue := a.findLaneSource(&a.claims[origin][peer]); isDue {
			source.Peer = protocol.MemberID(peer)
			sources = append(sources, source)
		}
	}
	if len(sources) >= a.committee.WeakQuorum() {
		return sources
	}
	for index := range sources {
		sources[index].Delay -= a.timing.StatusInterval()
	}
	return slices.DeleteFunc(sources, func(source fetch.LaneSource) bool { return source.Delay < 0 })
}

func (a *Availability) findLaneSource(c *claim) (source fetch.LaneSource, isDue bool) {
	if !c.mayAsk || a.getDelay(c) < 0 {
		return source, false
	}
	a.scheduleFetch(c) // The batch may have arrived since it was acknowledged.
	if !c.mayAsk || a.getDelay(c) < 0 {
		return source, false
	}
	after := protocol.LanePosition{Origin: c.First.Origin}
	after.Position, _ = a.findMissing(&c.HeldRun)
	after.Position.Number--
	return fetch.LaneSource{After: after, Delay: a.getDelay(c), OnRequested: func() { c.mayAsk = false }}, true
}

// getDelay returns by how much the wait for the missing batch of c exceeds the push timeout. A follower also waits
// while the origin's connection keeps delivering, by which a faulty origin delays only its own batches. The leader does
// not, because its deadline runs once a quorum has the batch.
func (a *Availability) getDelay(c *claim) time.Duration {
	wait := a.timing.GetPayloadWait(c.awaitedAt)
	if !a.isLeader {
		backlog := min(a.peers.GetBacklog(c.First.Origin, protocol.ClassBatch), a.committee.BaseTimeout)
		wait = min(wait, a.runtime.Now()-c.awaitedAt-backlog)
	}
	return wait - a.timing.GetLaneTimeout(a.FetchesUrgently(a.peers.Self()))
}
