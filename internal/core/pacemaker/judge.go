package pacemaker

import "time"

// The limits, in percent of the base timeout. docs/timing.md derives the bounds from them.
const (
	// An obligation expires once it is deadlinePercent old and the leader has had it for turnPercent.
	deadlinePercent, turnPercent = 150, 60
	// An obligation is late after latePercent. A leader may accumulate scorePercent of time with a late one.
	latePercent, scorePercent = 50, 500
	// scoreDecayDivisor lets a leader be late for a fifth of the time.
	scoreDecayDivisor = 4
	// responsePercent is the wait for a first proposal that is tolerated while batches wait. See journal/short-timeouts.md.
	// retransmissionPercent is the silence that is tolerated after it, which exceeds a retransmission timeout of TCP.
	responsePercent, retransmissionPercent = 40, 60
)

const (
	// roundTripsPerCommit covers both votes and the fetch of a batch.
	roundTripsPerCommit = 3
	// defaultStatusesPerTimeout is the base timeout divided by the status interval, with the default parameters.
	defaultStatusesPerTimeout = 5
)

// reason is why a view is suspected. It is empty if the view is not.
type reason string

const (
	reasonDeadline     reason = "deadline"
	reasonScore        reason = "score"
	reasonUnresponsive reason = "unresponsive"
	reasonFaulty       reason = "faulty"
	reasonHandover     reason = "handover"
	reasonMisplaced    reason = "misplaced"
	reasonJoined       reason = "joined"
)

// observation is everything from which a leader is judged. Its durations are in the quorum clock.
type observation struct {
	// Timeout is the base timeout, or a multiple in an extended view. Extension is its part above the base timeout.
	Timeout, Extension time.Duration
	// Age is that of the oldest obligation, and LeaderWait the part of it for which this leader is responsible.
	Age, LeaderWait time.Duration
	Score           time.Duration
	// DistanceAllowance is the part of a wait that does not count towards Score.
	DistanceAllowance time.Duration
	// QueueAllowance is for how long voters may wait for a batch on full links. It postpones the deadline and does not
	// count towards Score, but lengthens no turn, so consecutive faulty leaders gain it only once.
	QueueAllowance time.Duration
	// Silence is the time since the leader's last message or, until its first proposal, since the start of its view.
	Silence time.Duration
	// IsUrgent is set while batches wait for a leader that has had the time to connect.
	IsUrgent bool
	// HasProposal is set once the leader has proposed a block in its view.
	HasProposal bool
}

func (o observation) exceeds(duration, percent time.Duration) bool {
	return duration > o.Timeout*percent/100
}

// isPastDeadline extends the deadline only by as much as the turn. The leader of an extended view inherits expired
// obligations, so an extension suffices only if a commit fits in the turn.
func (o observation) isPastDeadline() bool {
	return o.Age-o.QueueAllowance > ((o.Timeout-o.Extension)*deadlinePercent+o.Extension*turnPercent)/100
}

func (o observation) isTurnOver() bool { return o.exceeds(o.LeaderWait, turnPercent) }

// judgeLeader is the only function in which time leads to a SUSPECT of another replica's view.
func judgeLeader(o observation) reason {
	urgentPercent := time.Duration(responsePercent)
	if o.HasProposal {
		urgentPercent = retransmissionPercent
	}
	switch {
	case o.Silence > o.Timeout || o.IsUrgent && o.exceeds(o.Silence, urgentPercent):
		return reasonUnresponsive
	case o.isPastDeadline() && o.isTurnOver():
		return reasonDeadline
	case o.exceeds(o.Score, scorePercent):
		return reasonScore
	}
	return ""
}

// computeScore returns the score after o has held for elapsed.
func computeScore(o observation, elapsed time.Duration) time.Duration {
	if o.exceeds(o.LeaderWait-o.DistanceAllowance-o.QueueAllowance, latePercent) {
		return o.Score + elapsed
	}
	return max(o.Score-elapsed/scoreDecayDivisor, 0)
}
