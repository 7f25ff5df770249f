package mempool

import (
	"slices"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
)

// Acknowledger tells the leader of one view which batches this replica holds, in the lanes that it awaits.
type Acknowledger struct {
	runtime environment.Runtime
	tuning  *environment.Tuning
	lanes   *Lanes
	leader  protocol.MemberID

	pacer *environment.Pacer
	// awaited lists the origins for which the leader needs acknowledgments.
	awaited      []protocol.MemberID
	acknowledged protocol.Lanes
}

// NewAcknowledger returns an acknowledger that has acknowledged nothing to leader.
func NewAcknowledger(runtime environment.Runtime, tuning *environment.Tuning, lanes *Lanes, leader protocol.MemberID) *Acknowledger {
	a := &Acknowledger{
		runtime: runtime, tuning: tuning, lanes: lanes, leader: leader,
		pacer: environment.NewPacer(runtime), acknowledged: make(protocol.Lanes, len(lanes.lanes)),
	}
	if !tuning.ProposeEagerly {
		a.awaited = lanes.committee.ListVoters()
	}
	return a
}

// HandleStatus notes which lanes the leader needs acknowledged.
func (a *Acknowledger) HandleStatus(from protocol.MemberID, status *protocol.Status) {
	if from == a.leader && a.tuning.ProposeEagerly {
		a.awaited = status.AwaitedLanes[:min(len(status.AwaitedLanes), len(a.acknowledged))]
	}
}

// IsWithheld reports whether the leader has seen origin withhold batches.
func (a *Acknowledger) IsWithheld(origin protocol.MemberID) bool {
	return a.tuning.ProposeEagerly && slices.Contains(a.awaited, origin)
}

// RepeatAcknowledgments acknowledges every held batch again. A leader discards the acknowledgments
// that reach it before it has entered its view.
func (a *Acknowledger) RepeatAcknowledgments() { clear(a.acknowledged) }

// Advance acknowledges new batches, as its interval allows.
func (a *Acknowledger) Advance() {
	if len(a.awaited) == 0 || !a.pacer.IsReady() {
		return
	}
	var positions []protocol.LanePosition
	for _, origin := range a.awaited {
		if !a.lanes.committee.IsVoter(origin) {
			continue
		}
		lane, start := &a.lanes.lanes[origin], a.acknowledged[origin]
		if start.Compare(lane.committed) < 0 {
			start = lane.committed
		}
		if end := lane.findRunEnd(start, a.lanes.IsChecked); end != start {
			a.acknowledged[origin], positions = end, append(positions, protocol.LanePosition{Origin: origin, Position: end})
		}
	}
	if len(positions) > 0 {
		a.runtime.Send(a.leader, &protocol.Acknowledgment{Lanes: positions})
		a.pacer.StartInterval(a.tuning.BatchInterval / 2)
	}
}
