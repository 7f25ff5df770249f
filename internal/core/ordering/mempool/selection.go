package mempool

import (
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// awaitTimeouts is the number of timeouts for which a lane awaits acknowledgments after peers fetched it.
const awaitTimeouts = 60

// replicasPerLaneRequest sets how many reporters of a lane the leader asks per tick. It passes f false
// reporters within 11 ticks at any cluster size, and a timeout is at least 25.
const replicasPerLaneRequest = 32

// selection is what the leader knows about who holds and who demands each lane.
type selection struct {
	// proposed is the position of each lane after the last proposal; nil until the chain is known.
	proposed protocol.Lanes
	lanes    []leaderLane
	// nextOrigin rotates, so that full blocks serve every lane in turn. A turn lasts until turnWeight is
	// the fair share that followers expect, however small the lane's batches are.
	nextOrigin int
	turnWeight int
}

type leaderLane struct {
	// peers is indexed by replica.
	peers []peerLane
	// demanded is the highest position in peers that was overdue at the last tick or report.
	demanded protocol.Position
	// lastAsked is the peer whose turn it last was to get a LaneRequest.
	lastAsked protocol.MemberID
	// awaitUntil is the end of the period in which the lane is not proposed eagerly.
	awaitUntil time.Duration
	// distrustUntil is the end of the period in which acknowledgments of the lane do not count.
	distrustUntil time.Duration
}

type peerLane struct {
	acknowledged protocol.Position
	overdue      protocol.Position
	overdueAt    time.Duration
	wasAsked     bool
	// hasSupplied is set if the peer's answer to its last LaneRequest extended the lane.
	hasSupplied bool
	// fetchedAt is when the peer last fetched a proposed batch of the lane, and conflictAt when it last
	// fetched one for a position that it had acknowledged.
	fetchedAt, conflictAt time.Duration
}

func newSelection(size int) *selection {
	s := &selection{lanes: make([]leaderLane, size)}
	peers := make([]peerLane, size*size)
	for origin := range s.lanes {
		s.lanes[origin].peers = peers[origin*size : (origin+1)*size]
	}
	return s
}

// HandleAcknowledgment records which batches a peer holds.
func (p *Pool) HandleAcknowledgment(from protocol.MemberID, message *protocol.Acknowledgment) {
	for _, entry := range message.Lanes {
		if p.selection != nil && p.Committee.IsVoter(entry.Origin) {
			p.selection.lanes[entry.Origin].peers[from].acknowledged = entry.Position
		}
	}
}

// HandleOverdue records what a peer will suspect this leader for.
func (p *Pool) HandleOverdue(from protocol.MemberID, message *protocol.Overdue) {
	if p.selection == nil {
		return
	}
	for _, entry := range message.Lanes {
		if !p.Committee.IsVoter(entry.Origin) {
			continue
		}
		lane := &p.selection.lanes[entry.Origin]
		lane.peers[from].overdue, lane.peers[from].overdueAt = entry.Position, p.Now()
		if entry.Position.Compare(lane.demanded) > 0 {
			lane.demanded = entry.Position
		}
	}
	for index := range message.Recoveries {
		p.HandleRecoveryRequest(from, &message.Recoveries[index])
	}
}

// pinHeldBatches protects the unbroken run of checked batches after the last proposed one of a lane
// from eviction, and returns the position at which the run ends.
func (p *Pool) pinHeldBatches(origin protocol.MemberID) protocol.Position {
	lane, end, weight := &p.lanes[origin], p.selection.proposed[origin], 0
	for item := lane.findSuccessor(end, isVerified); item != nil; item = lane.findSuccessor(end, isVerified) {
		weight += int(item.Weight)
		end, item.isPinned = item.Position, item.isPinned || weight <= p.GetLaneWeight()
	}
	return end
}

// requestOverdueLane expires old reports and, if a demanded batch is missing, asks the next peers that
// reported it, and those that have just supplied the lane. It asks even while it has batches to propose:
// otherwise an origin could feed it one at a time until the followers' deadline for all has expired.
func (p *Pool) requestOverdueLane(origin protocol.MemberID) {
	lane := &p.selection.lanes[origin]
	if lane.demanded == (protocol.Position{}) || p.selection.proposed == nil {
		return
	}
	proposed, held := p.selection.proposed[origin], p.pinHeldBatches(origin)
	lane.demanded = protocol.Position{}
	first, turnCount := int(lane.lastAsked)+1, 1+len(lane.peers)/replicasPerLaneRequest
	for offset := range lane.peers {
		peer := protocol.MemberID((first + offset) % len(lane.peers))
		state := &lane.peers[peer]
		if state.overdue.Compare(proposed) <= 0 || p.Now()-state.overdueAt > p.Timeout/2 {
			continue
		}
		if state.overdue.Compare(lane.demanded) > 0 {
			lane.demanded = state.overdue
		}
		if peer == p.Self || state.overdue.Compare(held) <= 0 || turnCount == 0 && !state.hasSupplied {
			continue
		}
		if turnCount > 0 {
			turnCount, lane.lastAsked = turnCount-1, peer
		}
		p.Mark("overdue_lane_requested")
		state.wasAsked, state.hasSupplied = true, false
		p.Send(peer, &protocol.LaneRequest{After: protocol.LanePosition{Origin: origin, Position: held}})
	}
}

// HandleLaneResponse stores the requested batches that extend what the leader holds of a lane.
func (p *Pool) HandleLaneResponse(from protocol.MemberID, response *protocol.LaneResponse) {
	if p.selection == nil || len(response.Batches) == 0 || !p.Committee.IsVoter(response.Batches[0].Origin) {
		return
	}
	origin := response.Batches[0].Origin
	lane := &p.selection.lanes[origin]
	if !lane.peers[from].wasAsked {
		return
	}
	lane.peers[from].wasAsked = false
	previous := p.pinHeldBatches(origin)
	// The first batches may have arrived from elsewhere since the request.
	first := slices.IndexFunc(response.Batches, func(batch *protocol.Batch) bool { return batch.Position.Follows(previous) })
	if first < 0 {
		return
	}
	lane.peers[from].hasSupplied = true
	incarnation := response.Batches[first].Position.Incarnation
	pinnedWeight := p.lanes[origin].unpinAfter(previous)
	for _, batch := range response.Batches[first:] {
		if batch.Origin != origin || batch.Position.Incarnation != incarnation || !batch.Position.Follows(previous) {
			p.Quarantine(from, fmt.Errorf("batch %v of origin %d does not continue the requested lane", batch.Position, batch.Origin))
			return
		}
		previous = batch.Position
		isPinned := pinnedWeight < 3*p.GetLaneWeight()
		pinnedWeight += int(batch.Weight)
		if held := p.lanes[origin].find(batch.Position); held != nil {
			held.isPinned = isPinned
		} else if isPinned {
			p.insert(&Item{Batch: batch, source: from, hasSource: true, isPinned: true})
		}
	}
}

// IsSelecting reports whether StartSelecting was called in this view.
func (p *Pool) IsSelecting() bool { return p.selection.proposed != nil }

// StartSelecting tells the leader's pool the lane positions after its last proposal.
func (p *Pool) StartSelecting(lanes protocol.Lanes) { p.selection.proposed = lanes }

func (s *selection) endTurn() { s.nextOrigin, s.turnWeight = (s.nextOrigin+1)%len(s.lanes), 0 }

// SelectBatches takes the batches for the next block, from each lane in turn, until they weigh
// targetWeight, which the last one may exceed. A batch is ready once it is checked and, if its lane
// awaits acknowledgments, either held by a quorum or overdue.
func (p *Pool) SelectBatches(targetWeight int) []*Item {
	s := p.selection
	var selected []*Item
	weight := 0
	for idleCount := 0; s.proposed != nil && idleCount < len(p.lanes) && weight < targetWeight && len(selected) < protocol.MaxBlockBatches; {
		item := p.lanes[s.nextOrigin].findSuccessor(s.proposed[s.nextOrigin], isVerified)
		if item == nil || !p.isReady(item) {
			idleCount++
			s.endTurn()
			continue
		}
		idleCount = 0
		s.proposed[s.nextOrigin] = item.Position
		selected = append(selected, item)
		weight += int(item.Weight)
		if s.turnWeight += int(item.Weight); s.turnWeight >= fairShareWeight {
			s.endTurn()
		}
	}
	return selected
}

func (p *Pool) isReady(item *Item) bool {
	lane := &p.selection.lanes[item.Origin]
	if lane.demanded.Compare(p.selection.proposed[item.Origin]) > 0 {
		return true
	}
	if p.hasOverflowed(&p.lanes[item.Origin]) || p.Now() < lane.distrustUntil {
		// Each replica has kept different batches of the lane, so most would have to fetch this one.
		return false
	}
	if !p.awaitsAcknowledgments(lane) {
		return true
	}
	holderCount := 1
	for peer := range lane.peers {
		if lane.peers[peer].acknowledged.Compare(item.Position) >= 0 {
			holderCount++
		}
	}
	return holderCount >= p.Committee.Quorum()
}

func (p *Pool) awaitsAcknowledgments(lane *leaderLane) bool {
	return !p.Tuning.ProposeEagerly || p.Now() < lane.awaitUntil
}

// RecordFetch notes that peer lacked the proposed batch at location. Once f+1 peers have within a timeout,
// the origin withholds or its link is congested, and the leader stops proposing its batches eagerly. If
// they had acknowledged the position, the origin signs conflicting batches, which then wait until overdue.
func (p *Pool) RecordFetch(peer protocol.MemberID, location protocol.LanePosition) {
	if p.selection == nil {
		return
	}
	lane, now := &p.selection.lanes[location.Origin], p.Now()
	lane.peers[peer].fetchedAt = now
	if lane.peers[peer].acknowledged.Compare(location.Position) >= 0 {
		lane.peers[peer].conflictAt = now
	}
	isCorroborated := func(getTime func(*peerLane) time.Duration) bool {
		peerCount := 0
		for index := range lane.peers {
			if at := getTime(&lane.peers[index]); at > 0 && now-at < p.Timeout {
				peerCount++
			}
		}
		return peerCount >= p.Committee.WeakQuorum()
	}
	if isCorroborated(func(state *peerLane) time.Duration { return state.fetchedAt }) {
		p.Mark("lane_awaits_acknowledgments")
		lane.awaitUntil = now + awaitTimeouts*p.Timeout
	}
	if isCorroborated(func(state *peerLane) time.Duration { return state.conflictAt }) {
		p.Mark("lane_distrusted")
		lane.distrustUntil = now + awaitTimeouts*p.Timeout
	}
}

// ListAwaitedLanes returns the origins for whose batches this leader needs acknowledgments.
func (p *Pool) ListAwaitedLanes() []protocol.MemberID {
	var origins []protocol.MemberID
	for origin := 0; p.selection != nil && origin < len(p.lanes); origin++ {
		if p.awaitsAcknowledgments(&p.selection.lanes[origin]) {
			origins = append(origins, protocol.MemberID(origin))
		}
	}
	return origins
}
