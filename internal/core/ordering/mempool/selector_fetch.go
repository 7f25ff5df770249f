package mempool

import (
	"fmt"
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// replicasPerLaneRequest sets how many reporters of a lane the leader asks in the first tick. The number doubles
// twice, so it passes f false reporters within 4 ticks at any cluster size.
const replicasPerLaneRequest = 32

// HandleOverdue records what a peer will suspect this leader for.
func (s *Selector) HandleOverdue(from protocol.MemberID, message *protocol.Overdue) {
	for _, entry := range message.Lanes {
		if !s.committee.IsVoter(entry.Origin) {
			continue
		}
		lane := &s.lanes[entry.Origin]
		lane.peers[from].overdue, lane.peers[from].overdueAt = entry.Position, s.runtime.Now()
		if entry.Position.Compare(lane.demanded) > 0 {
			lane.demanded = entry.Position
		}
	}
}

// pinHeldBatches protects the unbroken run of checked batches after the last proposed one of a lane
// from eviction, and returns the position at which the run ends.
func (s *Selector) pinHeldBatches(origin protocol.MemberID) protocol.Position {
	lane, end, weight := &s.held.lanes[origin], s.proposed[origin], 0
	for item := lane.findSuccessor(end, isVerified); item != nil; item = lane.findSuccessor(end, isVerified) {
		weight += int(item.Weight)
		end, item.isPinned = item.Position, item.isPinned || weight <= s.timing.GetLaneWeight()
	}
	return end
}

// Tick fetches the batches that peers have reported, and relays them without waiting for room in the pipeline.
// Under load that wait is worthwhile, since further reports may spare the uplink the relay.
func (s *Selector) Tick() {
	s.areLinksCongested = s.tuning.ProposeEagerly && len(s.ListAwaitedLanes()) > s.committee.MaxFaulty()
	for _, origin := range s.committee.ListVoters() {
		if s.proposed != nil && s.lanes[origin].demanded != (protocol.Position{}) {
			s.requestOverdueLane(origin)
			if !s.timing.IsLoaded() {
				s.findReadyBatch(int(origin))
			}
		}
	}
}

// requestOverdueLane expires old reports and, if a demanded batch is missing, asks the next peers that
// reported it, and those that have just supplied the lane. It asks even while it has batches to propose:
// otherwise an origin could feed it one at a time until the followers' deadline for all has expired.
func (s *Selector) requestOverdueLane(origin protocol.MemberID) {
	lane := &s.lanes[origin]
	proposed, held := s.proposed[origin], s.pinHeldBatches(origin)
	lane.demanded = protocol.Position{}
	first, turnCount := int(lane.lastAsked)+1, (1+len(lane.peers)/replicasPerLaneRequest)<<min(lane.unansweredTicks, 2)
	if lane.unansweredTicks++; held != lane.lastHeld {
		lane.lastHeld, lane.unansweredTicks = held, 1
	}
	for offset := range lane.peers {
		peer := protocol.MemberID((first + offset) % len(lane.peers))
		state := &lane.peers[peer]
		if state.overdue.Compare(proposed) <= 0 || s.runtime.Now()-state.overdueAt > s.timing.ViewTimeout()/2 {
			continue
		}
		if state.overdue.Compare(lane.demanded) > 0 {
			lane.demanded = state.overdue
		}
		if peer == s.self || state.overdue.Compare(held) <= 0 || turnCount == 0 && !state.hasSupplied {
			continue
		}
		if turnCount > 0 {
			turnCount, lane.lastAsked = turnCount-1, peer
		}
		s.runtime.Mark("overdue_lane_requested")
		state.wasAsked, state.hasSupplied = true, false
		s.runtime.Send(peer, &protocol.LaneRequest{After: protocol.LanePosition{Origin: origin, Position: held}})
	}
}

// HandleLaneResponse stores the requested batches that extend what the leader holds of a lane.
func (s *Selector) HandleLaneResponse(from protocol.MemberID, response *protocol.LaneResponse) {
	if len(response.Batches) == 0 || !s.committee.IsVoter(response.Batches[0].Origin) {
		return
	}
	origin := response.Batches[0].Origin
	lane := &s.lanes[origin]
	if !lane.peers[from].wasAsked {
		return
	}
	lane.peers[from].wasAsked = false
	previous := s.pinHeldBatches(origin)
	// The first batches may have arrived from elsewhere since the request.
	first := slices.IndexFunc(response.Batches, func(batch *protocol.Batch) bool { return batch.Position.Follows(previous) })
	if first < 0 {
		return
	}
	lane.peers[from].hasSupplied = true
	incarnation := response.Batches[first].Position.Incarnation
	pinnedWeight := s.held.lanes[origin].unpinAfter(previous)
	for _, batch := range response.Batches[first:] {
		if batch.Origin != origin || batch.Position.Incarnation != incarnation || !batch.Position.Follows(previous) {
			s.verifier.Quarantine(from, fmt.Errorf("batch %v of origin %d does not continue the requested lane", batch.Position, batch.Origin))
			return
		}
		previous = batch.Position
		isPinned := pinnedWeight < 3*s.timing.GetLaneWeight()
		pinnedWeight += int(batch.Weight)
		if held := s.held.lanes[origin].find(batch.Position); held != nil {
			held.isPinned = isPinned
		} else if isPinned {
			s.held.insert(&Item{Batch: batch, source: from, hasSource: true, isPinned: true})
		}
	}
}
