package pacemaker

import "time"

// The limits, in percent of the timeout. docs/internals/timing.md derives the bounds from them.
const (
	// A pending commit times out once it is deadlinePercent old and this leader has had it for gracePercent.
	deadlinePercent = 150
	gracePercent    = 60
	// A pending commit is late after latePercent. A leader may accumulate scorePercent of time with a late one.
	latePercent  = 50
	scorePercent = 500
	// firstProposalPercent limits the wait for the first proposal of a view while batches are pending. See
	// journal/short-timeouts.md.
	firstProposalPercent = 40
	// heartbeatPercent limits the leader's silence after that proposal. It exceeds a retransmission timeout of TCP.
	heartbeatPercent = 60
)

// scoreDecayDivisor lets a leader be late for a fifth of the time.
const scoreDecayDivisor = 4

// reason is why a view is suspected. It is empty if the view is not.
type reason string

const (
	reasonDeadline     reason = "deadline"
	reasonOmission     reason = "omission"
	reasonScore        reason = "score"
	reasonUnresponsive reason = "unresponsive"
	reasonFaulty       reason = "faulty"
	reasonHandover     reason = "handover"
	reasonMisplaced    reason = "misplaced"
	reasonJoined       reason = "joined"
)

// observation holds every input of checkLeaderTimeout. Its durations are in the quorum clock.
type observation struct {
	// Timeout is the base timeout, or up to 2^maxLeaderDoublings times that in an extended view. Extension is its part
	// above the base timeout.
	Timeout, Extension time.Duration
	// Age is that of the oldest pending commit, and LeaderWait the part of Age for which this leader is responsible.
	Age, LeaderWait time.Duration
	// FastQuorumWait is the part of LeaderWait since the quorum was last slow. It is 0 unless a recovery has restricted
	// the extension.
	FastQuorumWait time.Duration
	// Score is the time for which this leader has been late, less its decay.
	Score time.Duration
	// DistanceAllowance is the part of a wait that does not count towards Score.
	DistanceAllowance time.Duration
	// QueueAllowance is for how long voters may wait for a batch on full links. It postpones the deadline and does not
	// count towards Score, but lengthens no grace period, so consecutive faulty leaders gain it only once.
	QueueAllowance time.Duration
	// Silence is the time since the leader's last message or, until its first proposal, since the start of its view.
	Silence time.Duration
	// Omission is for how long a lane had waited when the leader passed it over, in network time and without any recent
	// wait on full links.
	Omission time.Duration
	// IsUrgent is set while batches wait for a leader that has had the time to connect.
	IsUrgent bool
	// HasProposal is set once the leader has proposed a block in its view.
	HasProposal bool
}

// exceedsLimit reports whether duration is above percent of the timeout.
func (o observation) exceedsLimit(duration, percent time.Duration) bool {
	return duration > o.Timeout*percent/100
}

// isPastDeadline extends the deadline only by as much as the grace period. The leader of an extended view inherits
// pending commits that are past their deadline, so an extension suffices only if a commit fits in the grace period.
func (o observation) isPastDeadline() bool {
	baseTimeout := o.Timeout - o.Extension
	deadline := (baseTimeout*deadlinePercent + o.Extension*gracePercent) / 100
	return o.Age-o.QueueAllowance > deadline
}

// isPastBaseDeadline reports whether the leader has used up the ordinary deadline beside a fast quorum.
func (o observation) isPastBaseDeadline() bool {
	return o.FastQuorumWait-o.QueueAllowance > (o.Timeout-o.Extension)*deadlinePercent/100
}

func (o observation) isGracePeriodOver() bool { return o.exceedsLimit(o.LeaderWait, gracePercent) }

func (o observation) getSilenceLimitPercent() time.Duration {
	switch {
	case !o.IsUrgent:
		return 100
	case o.HasProposal:
		return heartbeatPercent
	}
	return firstProposalPercent
}

// checkLeaderTimeout returns the limit that the leader of the entered view has exceeded, or "".
func checkLeaderTimeout(o observation) reason {
	switch {
	case o.exceedsLimit(o.Silence, o.getSilenceLimitPercent()):
		return reasonUnresponsive
	case o.isPastDeadline() && o.isGracePeriodOver(), o.isPastBaseDeadline():
		return reasonDeadline
	case o.exceedsLimit(o.Omission, deadlinePercent):
		return reasonOmission
	case o.exceedsLimit(o.Score, scorePercent):
		return reasonScore
	}
	return ""
}

// computeScore returns the score after o has held for elapsed.
func computeScore(o observation, elapsed time.Duration) time.Duration {
	if o.exceedsLimit(o.LeaderWait-o.DistanceAllowance-o.QueueAllowance, latePercent) {
		return o.Score + elapsed
	}
	return max(o.Score-elapsed/scoreDecayDivisor, 0)
}
