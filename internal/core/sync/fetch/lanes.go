package fetch

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// maxLaneDoublings bounds the peers that are asked for one lane in one round to 16.
const maxLaneDoublings = 4

// LaneSource is a peer that has acknowledged an unordered batch which this replica should have received by now.
type LaneSource struct {
	Peer protocol.MemberID
	// After is the position before that batch.
	After protocol.LanePosition
	// Delay is for how long the batch has been due.
	Delay time.Duration
	// OnRequested is called if Peer is asked.
	OnRequested func()
}

// laneState holds the lane fetches that concern one member, as an origin and as a peer.
type laneState struct {
	// lastRoundAt is when the member's lane was last requested, and lastSource the last peer other than the member itself.
	lastRoundAt time.Duration
	lastSource  protocol.MemberID
	// progressAt is 0 unless the member has a lane request outstanding. It has at most one, so its response needs no ID.
	// progressAt is then the time of sending, or the last tick at which the response may have been queued behind batches.
	progressAt time.Duration
}

func (s *Scheduler) resetLanes() {
	s.lanes = slices.Repeat([]laneState{{lastSource: s.peers.Self()}}, s.peers.Committee().MemberCount())
}

// FetchLanes sends the next round of requests for each lane that has sources. It is called at each tick. listSources
// returns them by ascending peer.
//
// The size of a lane's response is unknown and its sources may be Byzantine, so these requests take no part in the window
// or its estimates. A full link delays them through the queue allowance.
func (s *Scheduler) FetchLanes(isUrgent bool, listSources func(origin protocol.MemberID) []LaneSource) {
	s.abandonSilentLaneRequests()
	interval := s.timing.GetLaneTimeout(isUrgent) - s.timing.TickInterval()
	for _, origin := range s.peers.Committee().ListVoters() {
		if s.runtime.Now()-s.lanes[origin].lastRoundAt < interval {
			continue
		}
		if sources := listSources(origin); len(sources) > 0 {
			s.startLaneRound(origin, sources, interval)
		}
	}
}

func (s *Scheduler) abandonSilentLaneRequests() {
	now := s.runtime.Now()
	for _, peer := range s.peers.Committee().ListVoters() {
		switch state := &s.lanes[peer]; {
		case state.progressAt == 0:
		case s.peers.GetBacklog(peer, protocol.ClassBatch) > 0:
			state.progressAt = now
		case now-state.progressAt > s.timing.NetworkTimeout():
			state.progressAt = 0
		}
	}
}

// startLaneRound asks the origin, which always answers if it is correct, and then the other sources in rotation. The size
// of a round that includes a source doubles with its own delay, which no other peer can change. So f false
// acknowledgments cost log2(f)+1 rounds, and cannot make the correct sources all send a copy at once.
func (s *Scheduler) startLaneRound(origin protocol.MemberID, sources []LaneSource, interval time.Duration) {
	lane := &s.lanes[origin]
	lane.lastRoundAt = s.runtime.Now()
	first := max(slices.IndexFunc(sources, func(source LaneSource) bool { return source.Peer > lane.lastSource }), 0)
	ordered := slices.Concat(sources[first:], sources[:first])
	if index := slices.IndexFunc(sources, func(source LaneSource) bool { return source.Peer == origin }); index >= 0 {
		ordered = slices.Insert(ordered, 0, sources[index])
	}
	requestCount := 0
	for _, source := range ordered {
		roundSize := 1 << min(source.Delay/interval, maxLaneDoublings)
		if requestCount >= roundSize || s.lanes[source.Peer].progressAt > 0 {
			continue
		}
		requestCount++
		if source.Peer != origin {
			lane.lastSource = source.Peer
		}
		s.lanes[source.Peer].progressAt = s.runtime.Now()
		s.runtime.Mark("lane_requested")
		s.runtime.Send(source.Peer, &protocol.LaneRequest{After: source.After})
		source.OnRequested()
	}
}

// HandleLaneResponse ends the lane request to peer. The mempool takes the batches.
func (s *Scheduler) HandleLaneResponse(from protocol.MemberID) { s.lanes[from].progressAt = 0 }
