package mempool

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// fairShareWeight is what a lane must commit, while the cluster is busy, to restart its deadline.
const fairShareWeight = 64 << 10

// Reporter tells the leader of one view what has waited too long, and supplies it on request.
type Reporter struct {
	runtime  environment.Runtime
	timing   *peers.Timing
	lanes    *Lanes
	requests *HeaderRequests

	view          protocol.View
	viewStartedAt time.Duration
	nextReportAt  time.Duration
	// laneServedAt is when a LaneRequest was last answered, by origin.
	laneServedAt []time.Duration
}

// NewReporter withdraws the reports to earlier leaders, and returns the reporter of view.
func NewReporter(runtime environment.Runtime, timing *peers.Timing, lanes *Lanes, requests *HeaderRequests, view protocol.View) *Reporter {
	for origin := range lanes.lanes {
		lanes.lanes[origin].reports = nil
	}
	requests.withdrawReports()
	return &Reporter{
		runtime: runtime, timing: timing, lanes: lanes, requests: requests,
		view: view, viewStartedAt: runtime.Now(), laneServedAt: make([]time.Duration, len(lanes.lanes)),
	}
}

// getOverdueAge returns the wait after which a batch is reported to the leader. The network delay from
// a batch to its commit is no sign of a backlog.
func getOverdueAge(timing *peers.Timing) time.Duration {
	return timing.ViewTimeout()/4 + 3*timing.BaseRoundTrip()
}

// UpdateReport extends each lane's report over the batches that have become overdue. It returns all
// reports when they have changed and once per status interval, and otherwise nil.
func (r *Reporter) UpdateReport() *protocol.Overdue {
	now := r.runtime.Now()
	threshold := now - getOverdueAge(r.timing)
	var message protocol.Overdue
	hasChanged := false
	for origin := range r.lanes.lanes {
		lane := &r.lanes.lanes[origin]
		isOverdue := func(item *Item) bool {
			// A leader that proposed the batch holds it, so the batch needs no further check.
			return !r.lanes.hasOverflowed(lane) && max(item.receivedAt, lane.servedAt, r.viewStartedAt) <= threshold && (item.PreparedView == r.view || r.lanes.requireVerified(item))
		}
		through := lane.findRunEnd(lane.getReported(), isOverdue)
		if through != lane.getReported() {
			lane.reports, hasChanged = append(lane.reports, report{through: through, at: now}), true
		}
		if len(lane.reports) > 0 {
			message.Lanes = append(message.Lanes, protocol.LanePosition{Origin: protocol.MemberID(origin), Position: through})
		}
	}
	hasChanged = r.requests.reportOverdue(&message, threshold, now) || hasChanged
	if len(message.Lanes)+len(message.Recoveries) == 0 && message.Change == nil || !hasChanged && now < r.nextReportAt {
		return nil
	}
	r.runtime.Mark("overdue_reported")
	r.nextReportAt = now + r.timing.StatusInterval()
	return &message
}

// GetOldestReport returns since when the leader has owed the oldest outstanding report.
func (r *Reporter) GetOldestReport() (since time.Duration, found bool) {
	consider := func(at time.Duration) {
		if !found || at < since {
			since, found = at, true
		}
	}
	for origin := range r.lanes.lanes {
		if lane := &r.lanes.lanes[origin]; len(lane.reports) > 0 {
			consider(max(lane.reports[0].at, lane.servedAt))
		}
	}
	for wait := range r.requests.listWaits {
		if wait.reportedAt > 0 {
			consider(wait.reportedAt)
		}
	}
	return since, found
}

// HasInheritedRequest reports whether a header request that was overdue before this view is still unordered.
func (r *Reporter) HasInheritedRequest() bool {
	for wait := range r.requests.listWaits {
		if wait.receivedAt <= r.viewStartedAt-r.timing.NetworkTimeout() {
			return true
		}
	}
	return false
}

// HandleLaneRequest supplies the leader with checked batches that follow a position.
func (r *Reporter) HandleLaneRequest(from protocol.MemberID, request *protocol.LaneRequest) {
	origin := request.After.Origin
	if from != r.lanes.committee.Leader(r.view) || !r.lanes.committee.IsVoter(origin) || r.runtime.Now()-r.laneServedAt[origin] < r.timing.TickInterval()/2 {
		return
	}
	r.laneServedAt[origin] = r.runtime.Now()
	if batches := r.lanes.lanes[origin].listCheckedBatches(request.After.Position); len(batches) > 0 {
		r.runtime.Send(from, &protocol.LaneResponse{Batches: batches})
	}
}
