package consensus

import (
	"mirova.example/viewsync/internal/core/cadence"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// busyOriginDivisor divides the voters into the number of origins in a block above which the leader aligns the votes. With
// 31 voters that saves each 0.2 cores and costs 6 ms, which pays only once batches load the cores too. See journal/one-clock.md.
const busyOriginDivisor = 3

// startInterval announces the time until the leader's next partly filled block. It precedes the proposal of block.
func (e *Engine) startInterval(block *protocol.Block) {
	origins := map[protocol.MemberID]bool{}
	for index := range block.Batches {
		origins[block.Batches[index].Origin] = true
	}
	hasManyOrigins := len(origins) > e.committee.VoterCount()/busyOriginDivisor
	alignsVotes := hasManyOrigins && e.shouldBroadcastVotes() && e.schedule.IsSteady()
	interval := e.blockInterval.ChooseNext(e.getBlockInterval(), len(origins), alignsVotes)
	e.runtime.Broadcast(&protocol.NextProposal{Interval: interval})
	e.schedule.RecordAnnouncement(interval, cadence.RouteLeader, 0)
	e.blockPacer.StartInterval(interval)
}

// HandleNextProposal aligns the schedule with an announcement of the leader.
func (e *Engine) HandleNextProposal(from protocol.MemberID, next *protocol.NextProposal) {
	if from != e.GetLeader() {
		return
	}
	route := cadence.RouteToLeader
	if e.shouldBroadcastVotes() {
		route = cadence.RouteBroadcast
	}
	e.schedule.RecordAnnouncement(next.Interval, route, e.peers.GetDistance(from))
}

// sampleLatency adds the time since the proposal of id, if that is known, to latency.
func (e *Engine) sampleLatency(latency *peers.Latency, id protocol.BlockID) {
	if entry := e.view.proposals[id.Sequence]; entry != nil {
		latency.AddSample(e.runtime.Now() - entry.ProposedAt)
	}
}
