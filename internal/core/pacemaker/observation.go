package pacemaker

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

const (
	// roundTripsPerCommit covers both votes and the fetch of a batch.
	roundTripsPerCommit = 3
	// omissionQueueTimeouts is the period, in base timeouts, in which a full link excuses an omission. Its evidence can be seconds old.
	omissionQueueTimeouts = 16
	// defaultStatusesPerTimeout is the base timeout divided by the status interval, with the default parameters.
	defaultStatusesPerTimeout = 5
)

// sample is a reading of the quorum clock, with the highest block that then had a commit certificate.
type sample struct {
	at        peers.QuorumTime
	certified protocol.Sequence
}

// advanceObservationTime moves observedAt to the latest sample whose certified blocks have committed here, and returns
// by how much. So this replica's own lag is not counted, and a leader that keeps it behind gains only that lag.
func (p *Pacemaker) advanceObservationTime() time.Duration {
	previous := p.observedAt
	current := sample{at: p.clock.Now(), certified: p.chain.GetCertifiedID().Sequence}
	tip := p.chain.Tip().Sequence
	switch {
	case tip >= current.certified:
		p.observedAt = current.at
		p.nextSample = current
	case tip >= p.nextSample.certified:
		p.observedAt = max(p.nextSample.at, previous)
		p.nextSample = current
	}
	return time.Duration(p.observedAt - previous)
}

// updateObservation measures the entered view. The arguments are those of Tick.
func (p *Pacemaker) updateObservation(pendingSince peers.QuorumTime, hasBatches bool) {
	elapsed := p.advanceObservationTime()
	timeout := p.getLeaderTimeout()
	pendingSince = cmp.Or(pendingSince, p.observedAt)
	if !p.hasViewCommitted() {
		pendingSince = min(pendingSince, max(p.enteredAt, p.epochStartedAt))
	}
	graceStartedAt := p.getGracePeriodStart(pendingSince, timeout)
	o := observation{
		Timeout:           timeout,
		Extension:         timeout - p.committee.BaseTimeout,
		Age:               time.Duration(p.observedAt - pendingSince),
		LeaderWait:        time.Duration(p.observedAt - max(pendingSince, graceStartedAt)),
		Score:             p.observed.Score,
		DistanceAllowance: p.getDistanceAllowance(),
		QueueAllowance:    p.peers.Timing().GetQueueAllowance(time.Duration(p.observedAt - pendingSince)),
		Silence:           p.getLeaderSilence(),
		Omission:          max(p.lanes.GetLongestOmission()-p.peers.Timing().GetQueueAllowance(omissionQueueTimeouts*p.committee.BaseTimeout), 0),
		IsUrgent:          hasBatches,
		HasProposal:       p.engine.HasProposal(),
	}
	o.FastQuorumWait = p.getFastQuorumWait(o.LeaderWait)
	if !o.HasProposal {
		o.Silence = max(o.Silence, time.Duration(p.clock.Now()-max(graceStartedAt, p.epochStartedAt)))
		// Voters learn of a new epoch at different times, and dial a rotated key again.
		o.IsUrgent = hasBatches && p.view != p.committee.FirstView()
	}
	o.Score = computeScore(o, elapsed)
	p.observed = o

	hasHalved := p.backoff.recordObservation(o, elapsed)
	if hasHalved {
		p.runtime.Mark("timeout_halved")
	}
}

// hasViewCommitted reports whether a block of the entered view and this epoch has committed.
func (p *Pacemaker) hasViewCommitted() bool {
	decided := p.chain.GetDecidedID()
	return decided.View >= p.view && decided.Sequence > p.committee.Base.Sequence
}

// getGracePeriodStart returns the start of the view, or the end of a later stop of the quorum clock. A stop counts only
// until this leader has had the pending commit for a whole deadline. Otherwise a needed voter that pauses periodically
// would keep any leader in its view.
func (p *Pacemaker) getGracePeriodStart(pendingSince peers.QuorumTime, timeout time.Duration) peers.QuorumTime {
	latestStart := max(pendingSince, p.enteredAt) + peers.QuorumTime(timeout*deadlinePercent/100)
	return max(p.enteredAt, min(p.clock.ResumedAt(), latestStart))
}

func (p *Pacemaker) getLeaderSilence() time.Duration {
	heardAt := max(p.peers.GetPeer(p.committee.Leader(p.view)).HeardAt, p.engine.GetEnteredAt())
	// The limits on silence assume the default status interval, which is all that an idle leader sends.
	heardAt += max(p.committee.StatusInterval-p.committee.BaseTimeout/defaultStatusesPerTimeout, 0)
	return p.scaleDuration(p.peers.GetWait(heardAt))
}

// getDistanceAllowance returns what a commit takes longer if it needs the most distant follower. Faulty voters that
// answer statuses and withhold their votes hide that distance from the quorum clock. A faulty follower can raise the
// result, so it postpones no deadline.
func (p *Pacemaker) getDistanceAllowance() time.Duration {
	var longest time.Duration
	for _, voter := range p.committee.ListVoters() {
		if voter != p.committee.Leader(p.view) && p.peers.IsReachable(voter) {
			longest = max(longest, p.peers.GetDistance(voter))
		}
	}
	return p.scaleDuration(roundTripsPerCommit * max(longest-p.peers.Timing().Distance(), 0))
}

// scaleDuration converts real time to the quorum clock, at the speed that the estimated delay gives it.
func (p *Pacemaker) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * p.peers.Timing().GetClockSpeed())
}
