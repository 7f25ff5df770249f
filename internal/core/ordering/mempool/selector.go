package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// awaitTimeouts is the number of base timeouts for which a lane awaits acknowledgments after peers fetched it.
const awaitTimeouts = 60

// Selector picks the batches of a leader's blocks in one view, from what it knows about who holds and who
// demands each lane.
type Selector struct {
	runtime   environment.Runtime
	committee *protocol.Committee
	self      protocol.MemberID
	timing    *peers.Timing
	verifier  *peers.Verifier
	tuning    *environment.Tuning
	held      *Lanes

	// proposed is the position of each lane after the last proposal; nil until the chain is known.
	proposed protocol.Lanes
	lanes    []leaderLane
	// nextOrigin rotates, so that full blocks serve every lane in turn. A turn lasts until turnWeight is
	// the fair share that followers expect, however small the lane's batches are.
	nextOrigin int
	turnWeight int
	// areLinksCongested is set while the batches of more than f origins arrive late. A reported batch is then
	// probably in a queue, and relaying it would fill the leader's uplink too.
	areLinksCongested bool
}

type leaderLane struct {
	// peers is indexed by replica.
	peers []peerLane
	// demanded is the highest position in peers that was overdue at the last tick or report.
	demanded protocol.Position
	// relayed is the last position that the leader has forwarded to everyone, at relayedAt.
	relayed   protocol.Position
	relayedAt time.Duration
	// lastAsked is the peer whose turn it last was to get a LaneRequest.
	lastAsked protocol.MemberID
	// unansweredTicks counts the ticks for which the held run of a demanded lane has ended at lastHeld.
	unansweredTicks int
	lastHeld        protocol.Position
	// excused is the last fetched position that was put down to a faulty relay, within excuses.
	excused protocol.Position
	excuses tokenbucket.Bucket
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

// NewSelector returns the selector of a view that this replica leads.
func NewSelector(runtime environment.Runtime, table *peers.Table, verifier *peers.Verifier, tuning *environment.Tuning, held *Lanes) *Selector {
	size := len(held.lanes)
	s := &Selector{
		runtime: runtime, committee: table.Committee(), self: table.Self(), timing: table.Timing(), verifier: verifier, tuning: tuning,
		held: held, lanes: make([]leaderLane, size),
	}
	peerLanes := make([]peerLane, size*size)
	for origin := range s.lanes {
		s.lanes[origin].peers = peerLanes[origin*size : (origin+1)*size]
	}
	return s
}

// HandleAcknowledgment records which batches a peer holds.
func (s *Selector) HandleAcknowledgment(from protocol.MemberID, message *protocol.Acknowledgment) {
	for _, entry := range message.Lanes {
		if s.committee.IsVoter(entry.Origin) {
			s.lanes[entry.Origin].peers[from].acknowledged = entry.Position
		}
	}
}

// IsSelecting reports whether StartSelecting was called in this view.
func (s *Selector) IsSelecting() bool { return s.proposed != nil }

// StartSelecting takes the lane positions after the leader's last proposal.
func (s *Selector) StartSelecting(lanes protocol.Lanes) { s.proposed = lanes }

func (s *Selector) endTurn() { s.nextOrigin, s.turnWeight = (s.nextOrigin+1)%len(s.lanes), 0 }

// SelectBatches takes the batches for the next block, from each lane in turn, until they weigh
// targetWeight, which the last one may exceed. A batch is ready once it is checked and, if its lane
// awaits acknowledgments, either held by a quorum or overdue.
func (s *Selector) SelectBatches(targetWeight int) []protocol.BatchRef {
	var selected []protocol.BatchRef
	weight := 0
	for idleCount := 0; s.proposed != nil && idleCount < len(s.held.lanes) && weight < targetWeight && len(selected) < protocol.MaxBlockBatches; {
		item := s.findReadyBatch(s.nextOrigin)
		if item == nil {
			idleCount++
			s.endTurn()
			continue
		}
		idleCount = 0
		s.proposed[s.nextOrigin] = item.Position
		selected = append(selected, item.BatchRef)
		weight += int(item.Weight)
		if s.turnWeight += int(item.Weight); s.turnWeight >= fairShareWeight {
			s.endTurn()
		}
	}
	return selected
}

// HasReadyBatch reports whether SelectBatches would return a batch.
func (s *Selector) HasReadyBatch() bool {
	for origin := range s.proposed {
		if s.findReadyBatch(origin) != nil {
			return true
		}
	}
	return false
}

func (s *Selector) findReadyBatch(origin int) *Item {
	if item := s.held.lanes[origin].findSuccessor(s.proposed[origin], isVerified); item != nil && s.isReady(item) {
		return item
	}
	return nil
}

// isReady reports whether item may be proposed now. One report obliges the leader to order a batch, but the
// reporter may be its origin and have shown it to nobody else. So the leader relays such a batch first, and
// no block waits for everyone to fetch it.
func (s *Selector) isReady(item *Item) bool {
	lane, now := &s.lanes[item.Origin], s.runtime.Now()
	if s.isHeldByQuorum(item) {
		// The leader's own relayed batch needs one hop more than the proposal.
		return item.Origin != s.self || !s.held.isRelayed(&s.held.lanes[s.self]) || now-item.receivedAt >= s.timing.BaseRoundTrip()/2
	}
	if lane.demanded.Compare(s.proposed[item.Origin]) <= 0 {
		return false
	}
	reporterCount := 0
	for peer := range lane.peers {
		if lane.peers[peer].overdue.Compare(item.Position) >= 0 {
			reporterCount++
		}
	}
	if reporterCount >= s.committee.WeakQuorum() || s.areLinksCongested {
		return true
	}
	if item.Position.Compare(lane.relayed) > 0 {
		s.runtime.Mark("overdue_lane_relayed")
		batches := s.held.lanes[item.Origin].listCheckedBatches(s.proposed[item.Origin])
		lane.relayed, lane.relayedAt = batches[len(batches)-1].Position, now
		s.runtime.Broadcast(&protocol.LaneResponse{Batches: batches})
	}
	return now-lane.relayedAt >= s.timing.TickInterval()+s.timing.RoundTrip()/2
}

// isHeldByQuorum reports whether a quorum has acknowledged item, or can be assumed to hold it.
func (s *Selector) isHeldByQuorum(item *Item) bool {
	lane := &s.lanes[item.Origin]
	if s.held.hasOverflowed(&s.held.lanes[item.Origin]) || s.runtime.Now() < lane.distrustUntil {
		// Each replica has kept different batches of the lane, so most would have to fetch this one.
		return false
	}
	if !s.awaitsAcknowledgments(lane) {
		return true
	}
	holderCount := 1
	for peer := range lane.peers {
		if lane.peers[peer].acknowledged.Compare(item.Position) >= 0 {
			holderCount++
		}
	}
	return holderCount >= s.committee.Quorum()
}

func (s *Selector) awaitsAcknowledgments(lane *leaderLane) bool {
	return !s.tuning.ProposeEagerly || s.runtime.Now() < lane.awaitUntil
}

// RecordFetch notes that peer lacked the proposed batch at location. Once f+1 peers have within a timeout,
// the origin withholds or its link is congested, and the leader stops proposing its batches eagerly. If
// they had acknowledged the position, the origin signs conflicting batches, which then wait until overdue.
func (s *Selector) RecordFetch(peer protocol.MemberID, location protocol.LanePosition) {
	lane, now := &s.lanes[location.Origin], s.runtime.Now()
	lane.peers[peer].fetchedAt = now
	if lane.peers[peer].acknowledged.Compare(location.Position) >= 0 {
		lane.peers[peer].conflictAt = now
	}
	isCorroborated := func(getTime func(*peerLane) time.Duration) bool {
		peerCount := 0
		for index := range lane.peers {
			if at := getTime(&lane.peers[index]); at > 0 && now-at < s.timing.ViewTimeout() {
				peerCount++
			}
		}
		return peerCount >= s.committee.WeakQuorum()
	}
	if isCorroborated(func(state *peerLane) time.Duration { return state.fetchedAt }) && !s.excuseFetch(location) {
		s.runtime.Mark("lane_awaits_acknowledgments")
		lane.awaitUntil = now + awaitTimeouts*s.committee.BaseTimeout
	}
	if isCorroborated(func(state *peerLane) time.Duration { return state.conflictAt }) {
		s.runtime.Mark("lane_distrusted")
		lane.distrustUntil = now + awaitTimeouts*s.committee.BaseTimeout
	}
}

// excuseFetch reports whether a fetch may be the fault of a relay, which an origin finds out only by using it.
func (s *Selector) excuseFetch(location protocol.LanePosition) bool {
	lane, limit := &s.lanes[location.Origin], tokenbucket.Limit{Rate: 1.0 / 30, Burst: float64(3 * s.committee.MaxFaulty())}
	if !s.held.isRelayed(&s.held.lanes[location.Origin]) {
		return false
	}
	if location.Position.Compare(lane.excused) > 0 && lane.excuses.TryTake(s.runtime.Now(), limit, 1) {
		lane.excused = location.Position
	}
	return location.Position.Compare(lane.excused) <= 0
}

// ListAwaitedLanes returns the origins for whose batches this leader needs acknowledgments.
func (s *Selector) ListAwaitedLanes() []protocol.MemberID {
	var origins []protocol.MemberID
	for origin := range s.held.lanes {
		if s.awaitsAcknowledgments(&s.lanes[origin]) {
			origins = append(origins, protocol.MemberID(origin))
		}
	}
	return origins
}
