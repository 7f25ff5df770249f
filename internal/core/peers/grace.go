package peers

import "time"

const (
	// RoundTripsPerCommit counts the round trips from a batch to its commit certificate.
	RoundTripsPerCommit = 4
	// maxGraceCount is the number of views that may use a grace period between two successful ones.
	maxGraceCount = 2
	// graceWeight is the weight committed within one timeout from which a late leader gets the whole grace period.
	// Slow voters fill its pipeline long before the cluster counts as busy.
	graceWeight = busyWeight / 8
)

// gracePeriod extends the deadlines that need a commit. Near liars that answer statuses and withhold votes
// shorten the quorum's round trip. They cannot shorten the longest one, but they can lengthen it, so the
// extension is capped and faulty leaders in a row get it only maxGraceCount times. See journal/near-liars.md.
type gracePeriod struct {
	// longestRoundTrip is the highest base round trip of a reachable voter.
	longestRoundTrip time.Duration
	// usedCount counts the earlier views that outlasted their timeout since the last successful one, and
	// isUsed is set if the entered view has.
	usedCount int
	isUsed    bool
	// hasReplacedLiveLeader is set if one of those views still committed batches when it ended.
	hasReplacedLiveLeader bool
}

// GetDistanceAllowance returns the time that a commit needs beyond that of the nearest quorum if it depends on
// the most distant voter. It is at most half the network timeout.
func (t *Timing) GetDistanceAllowance() time.Duration {
	return min(RoundTripsPerCommit*max(t.grace.longestRoundTrip-t.roundTrip-t.roundTripExcess, 0), t.NetworkTimeout()/2)
}

// GetCommitTimeout returns ViewTimeout with the grace period of the entered view.
func (t *Timing) GetCommitTimeout() time.Duration {
	grace := t.GetDistanceAllowance()
	if t.grace.usedCount >= maxGraceCount {
		grace = 0
	} else if t.grace.hasReplacedLiveLeader || t.GetRecentWeight() >= graceWeight {
		grace = t.NetworkTimeout() / 2
	}
	return max(t.ViewTimeout(), t.NetworkTimeout()+grace)
}

// leaveView charges the view that ends for its grace period.
func (g *gracePeriod) leaveView(isCommitting bool) {
	if g.isUsed {
		g.usedCount, g.isUsed, g.hasReplacedLiveLeader = g.usedCount+1, false, isCommitting
	}
}

func (t *Table) findLongestRoundTrip() (longest time.Duration) {
	for _, voter := range t.committee.ListVoters() {
		if peer := &t.peers[voter]; peer.roundTrip.sampleCount >= baseSampleCount && t.IsReachable(voter) {
			longest = max(longest, peer.baseRoundTrip)
		}
	}
	return longest
}
