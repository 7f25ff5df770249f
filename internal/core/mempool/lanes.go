// Package mempool disseminates batches apart from the leader, for one epoch. Origin seals this replica's
// own, Lanes keeps every origin's within a quota, Availability knows who else holds them, and Selector picks the
// leader's.
package mempool

import (
	"iter"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxPrecheckedBatches is the number of a lane's unordered batches beyond which a follower checks signatures only
// on demand. A longer backlog is usually a flood that is never ordered.
const maxPrecheckedBatches = 64

// checkWindowWeight is the part of a lane's backlog whose signature checks start at once. No peer is charged for
// them, and those of whole lanes would delay the votes of a new view.
const checkWindowWeight = protocol.MaxBatchWeight

// fullLinkTimeouts is for how many base timeouts a full link keeps a congested replica from urgent fetches.
const fullLinkTimeouts = 4

// Lanes holds the unordered batches of every origin, and checks their signatures.
type Lanes struct {
	runtime   environment.Runtime
	committee *protocol.Committee
	peers     *peers.Table
	timing    *peers.Timing
	verifier  *peers.Verifier
	tuning    *environment.Tuning

	lanes []lane
	// isLeader is set while this replica leads the entered view, and so checks every batch.
	isLeader bool
	// leader leads the entered view.
	leader protocol.MemberID
	// Any state but ReceiverCurrent defers signature checks, since most batches commit before this replica can vote again.
	state protocol.ReceiverState
	// receivers is indexed by member.
	receivers       []receiver
	committedWeight float64
	congestedUntil  time.Duration
	requestIndex    requestIndex
	// awaitsAllLanesUntil applies while this replica leads.
	awaitsAllLanesUntil time.Duration
	deferred            deferredChecks
	turns               observedTurns
}

// receiver is the state in a member's last Inventory, which arrived at statedAt.
type receiver struct {
	state    protocol.ReceiverState
	statedAt time.Duration
}

// NewLanes returns empty lanes for the current epoch of table.
func NewLanes(runtime environment.Runtime, table *peers.Table, verifier *peers.Verifier, tuning *environment.Tuning) *Lanes {
	return &Lanes{
		runtime: runtime, committee: table.Committee(), peers: table, timing: table.Timing(), verifier: verifier, tuning: tuning,
		lanes: make([]lane, table.Committee().MemberCount()), receivers: make([]receiver, table.Committee().MemberCount()),
		requestIndex: requestIndex{entries: map[requestID]*indexEntry{}, holds: make([]hold, table.Committee().QuotaCount())},
	}
}

// Reset moves the lanes to committed positions, which may be those after a block of another epoch.
func (l *Lanes) Reset(committed protocol.Lanes) {
	for origin := range min(len(committed), len(l.lanes)) {
		l.lanes[origin].commit(committed[origin])
		l.lanes[origin].forwardedBytes, l.lanes[origin].budget.forwarders = 0, nil
	}
}

// HandleCommit drops what the batch of ref has ordered or made obsolete.
func (l *Lanes) HandleCommit(ref *protocol.BatchRef) {
	lane := &l.lanes[ref.Origin]
	if item := l.findItem(ref); item != nil {
		lane.inheritedAt = 0
		l.recordCommittedRequests(item.Batch)
	}
	lane.commit(ref.Position)
	lane.forwardedBytes = max(lane.forwardedBytes-relayShareFactor*getRelayShare(l.committee, ref.Size), 0)
	l.committedWeight += float64(ref.Weight)
	l.refundWeight(ref, refundFactor)
}

// EnterView starts the signature checks that are this replica's duty in view.
func (l *Lanes) EnterView(view protocol.View) {
	l.leader = l.committee.Leader(view)
	l.turns = observedTurns{enteredAt: l.peers.QuorumClock().GetNetworkTime()}
	l.isLeader = view > 0 && l.leader == l.peers.Self()
	l.startChecks()
}

// FetchesUrgently reports whether member is the leader, which must fetch withheld batches within its deadline. Under
// congestion on a full link, missing batches are probably queued, and further copies would delay them.
func (l *Lanes) FetchesUrgently(member protocol.MemberID) bool {
	return member == l.leader && (!l.wasCongested() || l.timing.GetQueueAllowance(fullLinkTimeouts*l.committee.BaseTimeout) == 0)
}

// SetState takes this replica's state, and reports whether it has changed.
func (l *Lanes) SetState(state protocol.ReceiverState) bool {
	if l.state == state {
		return false
	}
	l.state = state
	l.startChecks()
	return true
}

// getReceiverState returns the state of member. Any other than ReceiverCurrent is repeated with each status.
func (l *Lanes) getReceiverState(member protocol.MemberID) protocol.ReceiverState {
	if r := &l.receivers[member]; r.state != protocol.ReceiverCurrent && l.runtime.Now()-r.statedAt < l.committee.BaseTimeout {
		return r.state
	}
	return protocol.ReceiverCurrent
}

// IsPaused reports whether member, which may be this replica, has asked for no pushes.
func (l *Lanes) IsPaused(member protocol.MemberID) bool {
	if member == l.peers.Self() {
		return l.state == protocol.ReceiverPaused
	}
	return l.getReceiverState(member) == protocol.ReceiverPaused
}

// pushBatch sends batch to every member that is neither in excluded nor paused.
func (l *Lanes) pushBatch(batch *protocol.Batch, excluded ...protocol.MemberID) {
	for _, member := range l.committee.ListActive() {
		if l.IsPaused(member) {
			excluded = append(excluded, member)
		}
	}
	l.runtime.Broadcast(batch, excluded...)
}

// listRun iterates over the run of origin: the held batches that can be ordered next, one after the other.
func (l *Lanes) listRun(origin protocol.MemberID) iter.Seq[*Item] {
	return l.lanes[origin].listSuccessors(l.lanes[origin].committed, l.mayContinueRun)
}

// mayContinueRun verifies the first batch of an incarnation, because that makes the lower incarnations obsolete.
func (l *Lanes) mayContinueRun(item *Item) bool {
	return item.Position.Number > 1 || l.requireVerified(item)
}

// listPendingHeads returns the batches that will supersede the run of lane if their verification succeeds, and their
// weight. There are at most maxIncarnations.
func (l *Lanes) listPendingHeads(lane *lane) (pending []*Item, weight int) {
	lane.findSuccessor(lane.committed, func(item *Item) bool {
		isInRun := l.mayContinueRun(item)
		if !isInRun {
			pending, weight = append(pending, item), weight+int(item.Weight)
		}
		return isInRun
	})
	return pending, weight
}

func (l *Lanes) startChecks() {
	if l.state != protocol.ReceiverCurrent {
		return
	}
	for origin := range l.lanes {
		l.checkPrefix(l.lanes[origin].items)
	}
}

// checkPrefix starts the signature checks that are this replica's duty among the first items, up to checkWindowWeight.
func (l *Lanes) checkPrefix(items []*Item) {
	for index, weight := 0, 0; index < len(items) && weight < checkWindowWeight; index++ {
		weight += int(items[index].Weight)
		l.IsChecked(items[index])
	}
}

// HandleBatch stores a batch that a voter sent as its origin or relay.
func (l *Lanes) HandleBatch(from protocol.MemberID, batch *protocol.Batch) {
	if batch.Origin != from {
		l.handleForwardedBatch(from, &Item{Batch: batch})
		return
	}
	l.chargeBatch(from, int(batch.Weight))
	l.receiveItem(&Item{Batch: batch})
}

// receiveItem stores a batch that is known to come from its origin.
func (l *Lanes) receiveItem(item *Item) {
	batch, from := item.Batch, item.Origin
	item.isFromOrigin = true
	lane, now := &l.lanes[from], l.runtime.Now()
	if now-lane.deliveredAt > l.timing.NetworkTimeout() || lane.deliveredAt == 0 {
		lane.runStart = batch.Position
	}
	lane.deliveredAt = now
	if held := lane.find(batch.Position); held != nil && held.Digest != batch.Digest {
		l.runtime.Mark("conflicting_batches")
		held.isConflicting = true
	}
	l.insert(item)
}

// HandleLaneResponse stores the batches that a voter supplies.
func (l *Lanes) HandleLaneResponse(from protocol.MemberID, response *protocol.LaneResponse) {
	for _, batch := range response.Batches {
		l.handleForwardedBatch(from, &Item{Batch: batch, isFetched: true})
	}
}

func (l *Lanes) insert(item *Item) {
	lane, isCurrent := &l.lanes[item.Origin], l.state == protocol.ReceiverCurrent
	if item.receivedAt = l.runtime.Now(); !lane.insert(item) {
		return
	}
	l.indexRequests(item.Batch)
	lane.limitIncarnations(item.Position.Incarnation)
	if maxWeight := 2 * l.peers.GetOriginLaneWeight(item.Origin); lane.weight > maxWeight && isCurrent {
		if pending, pendingWeight := l.listPendingHeads(lane); lane.weight > maxWeight+pendingWeight {
			lane.limitWeight(maxWeight+pendingWeight, slices.Collect(l.listRun(item.Origin)), pending)
		}
	} else if lane.weight > maxWeight {
		lane.limitWeight(maxWeight, nil, nil)
	}
	if lane.hasNewItems = true; isCurrent && lane.find(item.Position) == item && (l.isLeader || len(lane.items) <= maxPrecheckedBatches) {
		l.precheckItem(item)
	}
}

func (l *Lanes) findItem(ref *protocol.BatchRef) *Item {
	if !l.committee.IsVoter(ref.Origin) {
		return nil
	}
	if item := l.lanes[ref.Origin].find(ref.Position); item != nil && item.BatchRef == *ref {
		return item
	}
	return l.lanes[ref.Origin].arriving[*ref]
}

// FindBatch returns the held batch that ref names, or nil.
func (l *Lanes) FindBatch(ref *protocol.BatchRef) *protocol.Batch {
	if item := l.findItem(ref); item != nil {
		return item.Batch
	}
	return nil
}

// ListItems returns the item of each batch: the held one, or a new one for a batch that was fetched,
// whose origin is told.
func (l *Lanes) ListItems(batches []*protocol.Batch) []*Item {
	items := make([]*Item, len(batches))
	for index, batch := range batches {
		if items[index] = l.findItem(&batch.BatchRef); items[index] == nil {
			items[index] = &Item{Batch: batch}
			if l.committee.IsVoter(batch.Origin) && batch.Origin != l.peers.Self() && l.state == protocol.ReceiverCurrent {
				l.runtime.Send(batch.Origin, &protocol.MissedBatch{Position: batch.Position})
			}
		}
	}
	return items
}

// MayArrive reports whether a missing batch can still come from its origin or a relay. A batch of an awaited
// lane is expected only from an origin that delivers to this replica.
func (l *Lanes) MayArrive(ref *protocol.BatchRef, isAwaited bool) bool {
	if !l.committee.IsVoter(ref.Origin) {
		return false
	}
	lane := &l.lanes[ref.Origin]
	if isAwaited && l.runtime.Now()-lane.deliveredAt > l.timing.NetworkTimeout() {
		return false
	}
	return lane.endsBefore(ref.Position) || ref.Position.Compare(lane.runStart) > 0 && lane.find(ref.Position) == nil
}

// GetWeight returns the weight of all held batches.
func (l *Lanes) GetWeight() int {
	weight := 0
	for origin := range l.lanes {
		weight += l.lanes[origin].weight
	}
	return weight
}
