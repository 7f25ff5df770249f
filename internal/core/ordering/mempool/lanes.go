// Package mempool disseminates batches apart from the leader, for one epoch. Origin seals this replica's
// own, Lanes keeps every origin's within a quota, Selector picks the leader's, and Reporter watches for
// censorship.
package mempool

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// maxPrecheckedBatches is the number of a lane's unordered batches beyond which a follower checks signatures only
// on demand. A longer backlog is usually a flood that is never ordered.
const maxPrecheckedBatches = 64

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
	// isBehind defers signature checks, since most batches commit before this replica can vote again.
	isBehind bool
}

// NewLanes returns empty lanes for the current epoch of table.
func NewLanes(runtime environment.Runtime, table *peers.Table, verifier *peers.Verifier, tuning *environment.Tuning) *Lanes {
	return &Lanes{
		runtime: runtime, committee: table.Committee(), peers: table, timing: table.Timing(), verifier: verifier, tuning: tuning,
		lanes: make([]lane, table.Committee().MemberCount()),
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
	lane.commit(ref.Position)
	lane.forwardedBytes = max(lane.forwardedBytes-relayShareFactor*getRelayShare(l.committee, ref.Size), 0)
	if lane.servedWeight += int(ref.Weight); lane.servedWeight >= fairShareWeight {
		lane.servedWeight = 0
		if l.timing.IsBusy() {
			lane.servedAt = l.runtime.Now()
		}
	}
	l.refundWeight(ref, refundFactor)
}

// EnterView starts the signature checks that are this replica's duty in view.
func (l *Lanes) EnterView(view protocol.View) {
	l.isLeader = view > 0 && l.committee.Leader(view) == l.peers.Self()
	l.startChecks()
}

// SetBehind says whether this replica is too far behind to vote.
func (l *Lanes) SetBehind(isBehind bool) {
	if l.isBehind != isBehind {
		l.isBehind = isBehind
		l.startChecks()
	}
}

func (l *Lanes) startChecks() {
	if l.isBehind {
		return
	}
	for origin := range l.lanes {
		for _, item := range l.lanes[origin].items {
			l.IsChecked(item)
		}
	}
}

// HandleBatch stores a batch that a voter sent as its origin or relay.
func (l *Lanes) HandleBatch(from protocol.MemberID, batch *protocol.Batch) {
	if batch.Origin != from {
		l.handleForwardedBatch(from, batch)
		return
	}
	l.chargeBatch(from, int(batch.Weight))
	l.receiveItem(&Item{Batch: batch})
}

// receiveItem stores a batch that is known to come from its origin.
func (l *Lanes) receiveItem(item *Item) {
	batch, from := item.Batch, item.Origin
	item.source, item.hasSource = from, true
	lane, now := &l.lanes[from], l.runtime.Now()
	if now-lane.deliveredAt > l.timing.NetworkTimeout() || lane.deliveredAt == 0 {
		lane.runStart = batch.Position
	}
	lane.deliveredAt = now
	l.recordArrival(lane, batch.Position)
	l.insert(item)
}

// HandleOverdueBatches stores the batches that the leader forwards because their origin withheld them. Each is
// checked, so that a forged one cannot keep the origin's own out of its position.
func (l *Lanes) HandleOverdueBatches(leader protocol.MemberID, relay *protocol.LaneResponse) {
	for _, batch := range relay.Batches {
		if !l.LacksPosition(batch.LanePosition) || !l.chargeForwarder(leader, batch, allowedLaneCount) {
			continue
		}
		if item := (&Item{Batch: batch, source: leader, hasSource: true}); l.insert(item) {
			l.requireVerified(item)
		}
	}
}

// LacksPosition reports whether location is in a voter's lane and neither committed nor held.
func (l *Lanes) LacksPosition(location protocol.LanePosition) bool {
	return l.committee.IsVoter(location.Origin) && l.lanes[location.Origin].lacksPosition(location.Position)
}

func (l *Lanes) insert(item *Item) bool {
	item.receivedAt = l.runtime.Now()
	if !l.lanes[item.Origin].insert(item, 2*l.peers.GetOriginLaneWeight(item.Origin)) {
		return false
	}
	if lane := &l.lanes[item.Origin]; !l.isBehind && (l.isLeader || len(lane.items) <= maxPrecheckedBatches && !l.hasOverflowed(lane)) {
		l.IsChecked(item)
	}
	return true
}

func (l *Lanes) findItem(ref *protocol.BatchRef) *Item {
	if !l.committee.IsVoter(ref.Origin) {
		return nil
	}
	if item := l.lanes[ref.Origin].find(ref.Position); item != nil && item.BatchRef == *ref {
		return item
	}
	for _, item := range l.lanes[ref.Origin].arriving {
		if item.BatchRef == *ref {
			return item
		}
	}
	return nil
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
			if l.committee.IsVoter(batch.Origin) && batch.Origin != l.peers.Self() {
				l.runtime.Send(batch.Origin, &protocol.MissedBatch{Position: batch.Position})
			}
		}
	}
	return items
}

// MayArrive reports whether a missing batch can still come from its origin or a relay.
func (l *Lanes) MayArrive(ref *protocol.BatchRef) bool {
	if !l.committee.IsVoter(ref.Origin) {
		return false
	}
	lane := &l.lanes[ref.Origin]
	return !l.hasOverflowed(lane) && l.isPending(lane, ref.Position)
}

// GetEarlierDelivery returns when the origin of a missing batch last delivered one, or 0. isPending is false
// if a later one has arrived, and reordering by relays cannot explain that.
func (l *Lanes) GetEarlierDelivery(ref *protocol.BatchRef) (deliveredAt time.Duration, isPending bool) {
	if !l.committee.IsVoter(ref.Origin) {
		return 0, false
	}
	lane := &l.lanes[ref.Origin]
	return lane.deliveredAt, l.isPending(lane, ref.Position) && !l.isLost(lane, ref.Position)
}

// IsChecked reports whether this replica may vote for item. It starts the signature check if that is
// this replica's duty and has not begun.
func (l *Lanes) IsChecked(item *Item) bool {
	if item.verification == unverified && !l.isVerifier(item) {
		return true
	}
	return l.requireVerified(item)
}

func (l *Lanes) isVerifier(item *Item) bool {
	return l.isLeader || l.tuning.VerifyAllBatches || l.committee.IsVerifier(l.peers.Self(), item.Digest)
}

// requireVerified reports whether the signatures of item are known to be valid, and starts the check
// if it has not begun.
func (l *Lanes) requireVerified(item *Item) bool {
	if item.verification != unverified {
		return item.verification == verified
	}
	item.verification = verifying
	var err error
	l.runtime.Submit(environment.QueueVerify, func() { err = l.committee.VerifyBatch(item.Batch) }, func() {
		if err == nil {
			item.verification = verified
			return
		}
		l.runtime.Mark("invalid_batch")
		item.verification = invalid
		if l.committee.IsVoter(item.Origin) {
			l.lanes[item.Origin].remove(item)
		}
		if item.hasSource {
			l.verifier.Quarantine(item.source, fmt.Errorf("batch %v of origin %d: %w", item.Position, item.Origin, err))
		}
	})
	return false
}

// GetWeight returns the weight of all held batches.
func (l *Lanes) GetWeight() int {
	weight := 0
	for origin := range l.lanes {
		weight += l.lanes[origin].weight
	}
	return weight
}
