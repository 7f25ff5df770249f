// Package mempool disseminates batches apart from the leader. It keeps each origin's unordered
// batches within a quota, tells the leader which ones a quorum holds, and watches for censorship.
package mempool

import (
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// Pool holds the unordered batches and recovery requests of every origin.
type Pool struct {
	*environment.Context
	lanes []lane
	tip   *protocol.Block

	view          protocol.View
	viewStartedAt time.Duration
	// selection is the leader's state; nil unless this replica leads the view.
	selection *selection

	origin     origin
	recoveries []pendingRecovery
	throughput throughput
	throttling throttling
	headroom   headroom

	acknowledgmentPacer *environment.Pacer
	hasUnacknowledged   bool
	// awaitedLanes lists the origins for which the leader has asked for acknowledgments.
	awaitedLanes []protocol.MemberID
	nextReportAt time.Duration
	// laneServedAt is when a LaneRequest was last answered, by origin.
	laneServedAt []time.Duration
}

// NewPool returns an empty pool on top of the committed block tip.
func NewPool(context *environment.Context, tip *protocol.Block, lanes protocol.Lanes) *Pool {
	size := context.Committee.MemberCount()
	p := &Pool{
		Context: context, lanes: make([]lane, size), recoveries: make([]pendingRecovery, size),
		laneServedAt: make([]time.Duration, size),
	}
	p.acknowledgmentPacer = context.NewPacer()
	p.origin = origin{pacer: context.NewPacer(), memberWeights: make([]int, size)}
	p.throttling.delayedAt = make([]time.Duration, size)
	p.Reset(tip, lanes)
	return p
}

// Reset moves the pool to the state of an installed snapshot.
func (p *Pool) Reset(tip *protocol.Block, lanes protocol.Lanes) {
	for origin, position := range lanes {
		p.lanes[origin].commit(position)
	}
	p.setTip(tip)
	p.abandonBatches()
}

// Commit drops what block ordered or made obsolete.
func (p *Pool) Commit(block *protocol.Block) {
	now := p.Now()
	p.throughput.add(now, p.Timeout, block.Weight())
	isBusy := p.IsBusy()
	for index := range block.Batches {
		ref := &block.Batches[index]
		lane := &p.lanes[ref.Origin]
		// A replay says nothing about the cluster's waits and rates.
		if item := p.Find(ref); item != nil {
			p.recordWait(item)
			p.headroom.recordCommit(ref, ref.Origin == p.Self)
		}
		lane.commit(ref.Position)
		if lane.servedWeight += int(ref.Weight); lane.servedWeight >= fairShareWeight {
			lane.servedWeight = 0
			if isBusy {
				lane.servedAt = now
			}
		}
		p.chargeOrigin(ref.Origin, -creditFactor*int(ref.Weight))
		if ref.Origin == p.Self {
			p.commitOwnBatch(ref)
		}
	}
	p.setTip(block)
}

func (p *Pool) setTip(tip *protocol.Block) {
	p.tip = tip
	p.hasUnacknowledged = true
	p.dropObsoleteRecoveries()
}

// EnterView redirects acknowledgments and reports to the leader of view.
func (p *Pool) EnterView(view protocol.View) {
	p.view, p.viewStartedAt, p.selection, p.awaitedLanes = view, p.Now(), nil, nil
	p.RepeatAcknowledgments()
	if view > 0 && p.Committee.Leader(view) == p.Self {
		p.selection = newSelection(p.Committee.MemberCount())
	}
	for origin := range p.lanes {
		p.lanes[origin].reports, p.recoveries[origin].reportedAt = nil, 0
		for _, item := range p.lanes[origin].items {
			p.IsChecked(item)
		}
	}
}

// RepeatAcknowledgments acknowledges every held batch again. A leader discards the acknowledgments
// that reach it before it has entered its view.
func (p *Pool) RepeatAcknowledgments() {
	p.hasUnacknowledged = true
	for origin := range p.lanes {
		p.lanes[origin].acknowledged = protocol.Position{}
	}
}

// HandleStatus notes which lanes the leader needs acknowledged.
func (p *Pool) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	if from == p.Committee.Leader(p.view) {
		p.awaitedLanes, p.hasUnacknowledged = status.AwaitedLanes, true
	}
}

// HandleBatch stores a batch that its origin sent.
func (p *Pool) HandleBatch(from protocol.MemberID, batch *protocol.Batch) {
	if batch.Origin != from {
		p.Quarantine(from, fmt.Errorf("batch of origin %d was not sent by its origin", batch.Origin))
		return
	}
	p.chargeBatch(from, int(batch.Weight))
	p.insert(&Item{Batch: batch, source: from, hasSource: true})
}

func (p *Pool) insert(item *Item) {
	item.receivedAt = p.Now()
	if p.lanes[item.Origin].insert(item, 2*p.GetLaneWeight()) && p.IsChecked(item) {
		p.hasUnacknowledged = true
	}
}

// Find returns the held batch that ref names, or nil.
func (p *Pool) Find(ref *protocol.BatchRef) *Item {
	if !p.Committee.IsVoter(ref.Origin) {
		return nil
	}
	if item := p.lanes[ref.Origin].find(ref.Position); item != nil && item.BatchRef == *ref {
		return item
	}
	return nil
}

// MayArrive reports whether a missing batch can still come from its origin, which sends in order. It
// cannot if the lane holds another batch at or after its position, or has just overflowed. Nor is it
// expected to if the leader has seen the origin withhold, unless the links are loaded.
func (p *Pool) MayArrive(ref *protocol.BatchRef) bool {
	if !p.Committee.IsVoter(ref.Origin) || p.Tuning.ProposeEagerly && slices.Contains(p.awaitedLanes, ref.Origin) && !p.IsLoaded() {
		return false
	}
	lane := &p.lanes[ref.Origin]
	index, _ := lane.search(ref.Position)
	return !p.hasOverflowed(lane) && (index == len(lane.items) || lane.items[index].Position.Incarnation != ref.Position.Incarnation)
}

// IsChecked reports whether this replica may vote for item. It starts the signature check if that is
// this replica's duty and has not begun.
func (p *Pool) IsChecked(item *Item) bool {
	if item.verification == unverified && p.selection == nil && !p.Tuning.VerifyAllBatches && !p.Committee.IsVerifier(p.Self, item.Digest) {
		return true
	}
	return p.requireVerified(item)
}

// requireVerified reports whether the signatures of item are known to be valid, and starts the check
// if it has not begun.
func (p *Pool) requireVerified(item *Item) bool {
	if item.verification != unverified {
		return item.verification == verified
	}
	item.verification = verifying
	var err error
	p.Submit(environment.QueueVerify, func() { err = p.Committee.VerifyBatch(item.Batch) }, func() {
		if err == nil {
			item.verification, p.hasUnacknowledged = verified, true
			return
		}
		p.Mark("invalid_batch")
		item.verification = invalid
		if p.Committee.IsVoter(item.Origin) {
			p.lanes[item.Origin].remove(item)
		}
		if item.hasSource {
			p.Quarantine(item.source, fmt.Errorf("batch %v of origin %d: %w", item.Position, item.Origin, err))
		}
	})
	return false
}

// Advance seals pending requests and acknowledges new batches, as their intervals allow.
func (p *Pool) Advance() {
	p.sealBatches()
	if p.hasUnacknowledged && p.view > 0 && p.selection == nil && (!p.Tuning.ProposeEagerly || len(p.awaitedLanes) > 0) {
		p.acknowledgeBatches()
	}
}

func (p *Pool) acknowledgeBatches() {
	if !p.acknowledgmentPacer.IsReady() {
		return
	}
	p.hasUnacknowledged = false
	var positions []protocol.LanePosition
	for origin := range p.lanes {
		lane := &p.lanes[origin]
		if len(lane.items) == 0 || p.Tuning.ProposeEagerly && !slices.Contains(p.awaitedLanes, protocol.MemberID(origin)) {
			continue
		}
		if lane.acknowledged.Compare(lane.committed) < 0 {
			lane.acknowledged = lane.committed
		}
		previous := lane.acknowledged
		for item := lane.findSuccessor(previous, p.IsChecked); item != nil; item = lane.findSuccessor(item.Position, p.IsChecked) {
			lane.acknowledged = item.Position
		}
		if lane.acknowledged != previous {
			positions = append(positions, protocol.LanePosition{Origin: protocol.MemberID(origin), Position: lane.acknowledged})
		}
	}
	if len(positions) > 0 {
		p.Send(p.Committee.Leader(p.view), &protocol.Acknowledgment{Lanes: positions})
		p.acknowledgmentPacer.StartInterval(p.Tuning.BatchInterval / 2)
	}
}

// Tick reports overdue batches, fetches those that peers reported, and resends this origin's own.
func (p *Pool) Tick() {
	p.resendOldestBatch()
	if p.view == 0 {
		return
	}
	p.reportOverdue()
	p.updateThrottling()
	if p.selection != nil {
		for origin := range p.lanes {
			p.requestOverdueLane(protocol.MemberID(origin))
		}
	}
}

// GetWeight returns the weight of all held batches.
func (p *Pool) GetWeight() int {
	weight := 0
	for origin := range p.lanes {
		weight += p.lanes[origin].weight
	}
	return weight
}
