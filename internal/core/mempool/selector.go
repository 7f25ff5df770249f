package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// turnWeight is what each lane may add to a block before the next lane's turn.
	turnWeight = 64 << 10
	// A lane whose batch exceeds its turn skips later turns for the excess, but for at most 1/debtsPerTimeout of a base
	// timeout, after which voters would count the wait against the leader.
	debtsPerTimeout = 4
	// awaitTimeouts is the first period, in base timeouts, for which a lane is awaited.
	awaitTimeouts = 4
	// reportGapIntervals is the number of status intervals without a report that ends a reportRun.
	reportGapIntervals = 2
)

// Selector picks the batches of a leader's blocks in one view.
type Selector struct {
	held *Availability

	// proposed is the position of each lane after the last proposal; nil until the chain is known.
	proposed protocol.Lanes
	lanes    []leaderLane
	// reportRuns is indexed by voter.
	reportRuns []reportRun
	// nextOrigin rotates, so that full blocks serve every lane in turn.
	nextOrigin int
	// isLate is set while a deadline leaves no time for voters to fetch a batch.
	isLate bool
}

type leaderLane struct {
	// reportedAt holds when each voter last lacked a proposed batch; nil if none has.
	reportedAt []time.Duration
	awaited    peers.Backoff
	// usedWeight is what the lane has added to blocks and its turns have yet to cover.
	usedWeight int
}

// reportRun is a series of one voter's reports of late batches, in any lanes, with no gap above reportGapIntervals.
type reportRun struct {
	firstAt, lastAt time.Duration
}

// NewSelector returns the selector of a view that this replica leads.
func NewSelector(held *Availability) *Selector {
	return &Selector{held: held, lanes: make([]leaderLane, len(held.lanes)), reportRuns: make([]reportRun, len(held.lanes))}
}

// IsSelecting reports whether StartSelecting was called in this view.
func (s *Selector) IsSelecting() bool { return s.proposed != nil }

// StartSelecting takes the lane positions after the leader's last proposal.
func (s *Selector) StartSelecting(lanes protocol.Lanes) { s.proposed = lanes }

// SetLate says whether a pending commit is late.
func (s *Selector) SetLate(isLate bool) { s.isLate = isLate }

func (s *Selector) endTurn() {
	lane := &s.lanes[s.nextOrigin]
	lane.usedWeight = min(max(lane.usedWeight-turnWeight, 0), s.held.getMaxDebt())
	s.nextOrigin = (s.nextOrigin + 1) % len(s.lanes)
}

// getMaxDebt returns the highest weight for which a lane skips turns.
func (l *Lanes) getMaxDebt() int {
	return l.timing.GetWeightPerBaseTimeout() / debtsPerTimeout / l.committee.VoterCount()
}

// SelectBatches takes the batches for the next block, from each lane in turn, until they weigh
// targetWeight, which the last one may exceed.
func (s *Selector) SelectBatches(targetWeight int) []protocol.BatchRef {
	var selected []protocol.BatchRef
	weight := 0
	for idleCount := 0; s.proposed != nil && idleCount < len(s.lanes) && weight < targetWeight && len(selected) < protocol.MaxBlockBatches; {
		item := s.findReadyBatch(s.nextOrigin)
		if item == nil {
			idleCount++
			s.endTurn()
			continue
		}
		idleCount = 0
		lane := &s.lanes[s.nextOrigin]
		if lane.usedWeight < turnWeight {
			s.proposed[s.nextOrigin] = item.Position
			selected = append(selected, item.BatchRef)
			weight += int(item.Weight)
			lane.usedWeight += int(item.Weight)
		}
		if lane.usedWeight >= turnWeight {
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
	lane := &s.held.lanes[origin]
	return lane.findSuccessor(s.proposed[origin], func(item *Item) bool {
		if item.verification == unverified {
			index, _ := lane.search(item.Position)
			s.held.checkPrefix(lane.items[index:])
		}
		return isVerified(item) && (s.isAssumedAvailable(item) || s.held.isAvailable(item))
	})
}

// isAssumedAvailable reports whether item may be proposed before it is acknowledged. A batch that a quorum has
// not acknowledged within two status intervals has not reached it.
func (s *Selector) isAssumedAvailable(item *Item) bool {
	now, timing := s.held.runtime.Now(), s.held.timing
	// The leader's own relayed batch needs one hop more than the proposal.
	if item.isRelayed && now-item.receivedAt < timing.Distance()/2 {
		return false
	}
	return !s.isLate && !s.isAwaited(item.Origin) && !item.isFetched && now-item.receivedAt < 2*timing.StatusInterval()
}

// HandleLateBatch notes that a voter lacks the proposed batch at location. Once f+1 have within a timeout, its origin
// withholds batches or a link is congested, and the lane is awaited. Absent voters count too if the sender has kept reporting for
// a timeout. A single stall of a needed voter does not count: to await its acknowledgments would double its delay.
func (s *Selector) HandleLateBatch(from protocol.MemberID, location protocol.LanePosition) {
	lane, now, committee := &s.lanes[location.Origin], s.held.runtime.Now(), s.held.committee
	lane.reportedAt = peers.ExtendList(lane.reportedAt, committee)
	lane.reportedAt[from] = now
	run := &s.reportRuns[from]
	if now-run.lastAt > reportGapIntervals*committee.StatusInterval {
		run.firstAt = now
	}
	run.lastAt = now
	countsAbsences := now-run.firstAt >= committee.BaseTimeout && s.held.peers.IsQuorumReachable()
	reporterCount := 0
	for _, voter := range committee.ListVoters() {
		isAbsent := countsAbsences && voter != s.held.peers.Self() && !s.held.peers.IsReachable(voter)
		if at := lane.reportedAt[voter]; at > 0 && now-at < committee.BaseTimeout || isAbsent {
			reporterCount++
		}
	}
	if reporterCount >= committee.WeakQuorum() && lane.awaited.RecordFailure(now, awaitTimeouts*committee.BaseTimeout) {
		s.held.runtime.Mark("lane_awaits_acknowledgments")
	}
}

// ListAwaitedLanes returns the origins whose batches voters should acknowledge at once.
func (s *Selector) ListAwaitedLanes() (origins []protocol.MemberID) {
	for _, origin := range s.held.committee.ListVoters() {
		if s.isAwaited(origin) {
			origins = append(origins, origin)
		}
	}
	return origins
}

func (s *Selector) isAwaited(origin protocol.MemberID) bool {
	now := s.held.runtime.Now()
	return !s.held.tuning.ProposeEagerly || now < s.held.awaitsAllLanesUntil || s.lanes[origin].awaited.IsActive(now)
}
