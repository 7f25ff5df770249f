package mempool

import "mirova.example/viewsync/internal/protocol"

// This file holds what peers of wire version 2 need. They neither send nor read an Inventory. As voters they
// suspect a leader that ignores their Overdue report, and as leaders they fetch only what is reported.

// IsVersion2Peer reports whether the last status of member came from a build that cannot decode an Inventory.
func (l *Lanes) IsVersion2Peer(member protocol.MemberID) bool {
	status := l.peers.GetStatus(member)
	return status != nil && status.MaxVersion < protocol.Version3
}

func newVersion2Acknowledgment(runs []protocol.HeldRun) *protocol.Acknowledgment {
	var message protocol.Acknowledgment
	for _, run := range runs {
		message.Lanes = append(message.Lanes, protocol.LanePosition{Origin: run.First.Origin, Position: run.GetLast()})
	}
	return &message
}

// ListVersion2Overdue returns the end of the overdue, verified batches of each lane, if leader needs that report.
func (a *Availability) ListVersion2Overdue(leader protocol.MemberID) (positions []protocol.LanePosition) {
	if !a.IsVersion2Peer(leader) {
		return nil
	}
	for _, origin := range a.committee.ListVoters() {
		var last *Item
		lane := &a.lanes[origin]
		for item := range lane.listSuccessors(lane.committed, func(item *Item) bool { return a.isOverdue(item) && isVerified(item) }) {
			last = item
		}
		if last != nil {
			positions = append(positions, last.LanePosition)
		}
	}
	return positions
}

// HandleVersion2Overdue makes a fetch due for each lane that is reported beyond this replica's run.
func (a *Availability) HandleVersion2Overdue(from protocol.MemberID, report *protocol.Overdue) {
	for _, reported := range report.Lanes[:min(len(report.Lanes), len(a.lanes))] {
		c := a.findClaim(reported.Origin, from)
		if c == nil || a.committee.Version >= protocol.Version3 {
			continue
		}
		next := a.lanes[reported.Origin].committed
		for item := range a.listRun(reported.Origin) {
			next = item.Position
		}
		if next.Compare(reported.Position) >= 0 {
			continue
		}
		if next.Number++; next.Incarnation < reported.Position.Incarnation {
			next = protocol.Position{Incarnation: reported.Position.Incarnation, Number: 1}
		}
		c.HeldRun, c.mayAsk = protocol.HeldRun{First: protocol.LanePosition{Origin: reported.Origin, Position: next}, DigestPrefixes: []uint32{1}}, true
	}
}
