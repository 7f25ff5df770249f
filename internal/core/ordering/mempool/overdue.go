package mempool

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	// fairShareWeight is what a lane must commit, while the cluster is busy, to restart its deadline.
	fairShareWeight = 64 << 10
	// maxLaneResponseWeight ends a LaneResponse.
	maxLaneResponseWeight = 1 << 20
)

// getOverdueAge returns the wait after which a batch is reported to the leader. The network delay from
// a batch to its commit is no sign of a backlog.
func (p *Pool) getOverdueAge() time.Duration { return p.Timeout/4 + 3*p.BaseRoundTrip }

// reportOverdue extends each lane's report over the batches that have become overdue, and sends all
// reports to the leader when they change and once per status interval.
func (p *Pool) reportOverdue() {
	now := p.Now()
	threshold := now - p.getOverdueAge()
	if p.viewStartedAt > threshold {
		return
	}
	var message protocol.Overdue
	hasChanged := false
	for origin := range p.lanes {
		lane := &p.lanes[origin]
		isOverdue := func(item *Item) bool {
			// A leader that proposed the batch holds it, so the batch needs no further check.
			return !p.hasOverflowed(lane) && max(item.receivedAt, lane.servedAt) <= threshold && (item.PreparedView == p.view || p.requireVerified(item))
		}
		through := lane.getReported()
		for item := lane.findSuccessor(through, isOverdue); item != nil; item = lane.findSuccessor(through, isOverdue) {
			through = item.Position
		}
		if through != lane.getReported() {
			lane.reports, hasChanged = append(lane.reports, report{through: through, at: now}), true
		}
		if len(lane.reports) > 0 {
			message.Lanes = append(message.Lanes, protocol.LanePosition{Origin: protocol.MemberID(origin), Position: through})
		}
		if recovery := &p.recoveries[origin]; recovery.request != nil && recovery.receivedAt <= threshold {
			if recovery.reportedAt == 0 {
				recovery.reportedAt, hasChanged = now, true
			}
			message.Recoveries = append(message.Recoveries, *recovery.request)
		}
	}
	if len(message.Lanes)+len(message.Recoveries) == 0 || !hasChanged && now < p.nextReportAt {
		return
	}
	p.Mark("overdue_reported")
	p.nextReportAt = now + p.Committee.StatusInterval
	if p.selection != nil {
		p.HandleOverdue(p.Self, &message)
	} else {
		p.Send(p.Committee.Leader(p.view), &message)
	}
}

// GetOldestReport returns since when the leader has owed the oldest outstanding report.
func (p *Pool) GetOldestReport() (since time.Duration, found bool) {
	consider := func(at time.Duration) {
		if !found || at < since {
			since, found = at, true
		}
	}
	for origin := range p.lanes {
		if lane := &p.lanes[origin]; len(lane.reports) > 0 {
			consider(max(lane.reports[0].at, lane.servedAt))
		}
		if reportedAt := p.recoveries[origin].reportedAt; reportedAt > 0 {
			consider(reportedAt)
		}
	}
	return since, found
}

// HandleLaneRequest supplies the leader with checked batches that follow a position.
func (p *Pool) HandleLaneRequest(from protocol.MemberID, request *protocol.LaneRequest) {
	origin := request.After.Origin
	if from != p.Committee.Leader(p.view) || !p.Committee.IsVoter(origin) || p.Now()-p.laneServedAt[origin] < p.Committee.TickInterval()/2 {
		return
	}
	p.laneServedAt[origin] = p.Now()
	lane := &p.lanes[origin]
	var response protocol.LaneResponse
	weight := 0
	for item := lane.findSuccessor(request.After.Position, isVerified); item != nil && weight < maxLaneResponseWeight; item = lane.findSuccessor(item.Position, isVerified) {
		response.Batches = append(response.Batches, item.Batch)
		weight += int(item.Weight)
	}
	if len(response.Batches) > 0 {
		p.Send(from, &response)
	}
}
