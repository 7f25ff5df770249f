package pacemaker

import (
	"cmp"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// sample is a reading of the quorum clock, with the highest block that then had a commit certificate.
type sample struct {
	at        peers.QuorumTime
	certified protocol.Sequence
}

// Tick judges the leader. obligedAt is the start of the oldest obligation, or 0.
func (p *Pacemaker) Tick(obligedAt peers.QuorumTime, hasBatches bool) {
	p.Advance()
	p.hasChanged = true
	p.skipUnreachableLeaders()
	if p.extension.doublings > 0 {
		p.sampleNeededTimeouts()
		p.extension.recordNeededTimeout(p.getLongestNeededTimeout(p.identity.Self), p.committee.BaseTimeout)
		p.extension.recordViewDuration(time.Duration(p.clock.Now()-p.enteredAt), p.getViewTimeout(), p.committee.BaseTimeout)
		p.extension.recordVoters(p.listMissingVoters(), p.committee.MaxFaulty())
	}
	p.observeLeader(obligedAt, hasBatches)
	// A view with more than maxDoublings allows for a voter whose PREPARE takes as long as a halt would otherwise.
	allowsSlowPrepares := p.observed.Timeout > p.committee.BaseTimeout<<maxDoublings
	if p.engine.AllowSlowPrepares(allowsSlowPrepares); p.engine.HasStaleProposal() && (!allowsSlowPrepares || p.observed.isTurnOver()) {
		p.suspectView(p.view, reasonHandover)
	}
	if p.tuning.FreezeViewTimers || !p.engine.MayVote() || p.view == 0 {
		return
	}
	p.dropExpiredSuspects()
	p.checkPlacement()
	if p.engine.IsLeader() {
		// A leader's SUSPECT ends its view, which one replica's deadline must not do.
		isolation := p.scaleDuration(p.runtime.Now() - max(p.peers.GetQuorumHeardAt(), p.engine.GetEnteredAt()))
		if p.observed.exceeds(isolation, deadlinePercent) || p.peers.GetDegradedDuration() > p.committee.BaseTimeout {
			p.suspectView(p.view, reasonHandover)
		}
	} else if cause := judgeLeader(p.observed); cause != "" && p.peers.IsQuorumReachable() {
		p.suspectView(p.view, cause)
	}
}

// scaleDuration converts real time to the quorum clock, at its current speed.
func (p *Pacemaker) scaleDuration(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * p.peers.Timing().GetClockSpeed())
}

// GetTimeout returns the timeout of the entered view in real time.
func (p *Pacemaker) GetTimeout() time.Duration {
	return time.Duration(float64(p.getViewTimeout()) / p.peers.Timing().GetClockSpeed())
}

func (p *Pacemaker) getViewTimeout() time.Duration {
	if doublings := p.extension.getDoublings(); doublings > 0 && isExtended(p.committee, p.view) {
		// A leader's own delay earns it no extra doublings, because any other leader can replace it.
		needed := p.getLongestNeededTimeout(p.committee.Leader(p.view))
		return p.committee.BaseTimeout << min(doublings, maxDoublings+countExtraDoublings(needed, p.committee.BaseTimeout))
	}
	return p.committee.BaseTimeout
}

func (p *Pacemaker) sampleNeededTimeouts() {
	periodIndex := int64(p.runtime.Now() / (peakTimeouts * p.committee.BaseTimeout))
	for _, voter := range p.committee.ListVoters() {
		p.extension.neededTimeouts[voter].addSample(periodIndex, p.peers.GetNeededTimeout(voter))
	}
}

func (p *Pacemaker) getLongestNeededTimeout(excluded protocol.MemberID) (longest time.Duration) {
	for _, voter := range p.committee.ListVoters() {
		if voter != excluded {
			longest = max(longest, p.extension.neededTimeouts[voter].getMaximum())
		}
	}
	return longest
}

// listMissingVoters returns, by member, whether it is a voter that is slow or absent.
func (p *Pacemaker) listMissingVoters() []bool {
	isMissing := make([]bool, p.committee.MemberCount())
	for _, voter := range p.committee.ListVoters() {
		isMissing[voter] = voter != p.identity.Self && !p.peers.IsResponsive(voter)
	}
	return isMissing
}

// IsLate reports whether an obligation was late at the last tick, through the fault of any leader.
func (p *Pacemaker) IsLate() bool { return p.observed.exceeds(p.observed.Age, latePercent) }

// advanceJudgedTime moves judgedAt to the latest sample whose certified blocks have committed here, and returns by
// how much. So this replica's own lag is not counted, and a leader that keeps it behind gains only that lag.
func (p *Pacemaker) advanceJudgedTime() time.Duration {
	previous, current := p.judgedAt, sample{at: p.clock.Now(), certified: p.chain.GetCertifiedID().Sequence}
	if tip := p.chain.Tip().Sequence; tip >= current.certified {
		p.judgedAt, p.pending = current.at, current
	} else if tip >= p.pending.certified {
		p.judgedAt, p.pending = max(p.pending.at, previous), current
	}
	return time.Duration(p.judgedAt - previous)
}

func (p *Pacemaker) observeLeader(obligedAt peers.QuorumTime, hasBatches bool) {
	elapsed, timeout := p.advanceJudgedTime(), p.getViewTimeout()
	obligedAt = cmp.Or(obligedAt, p.judgedAt)
	if decided := p.chain.GetDecidedID(); decided.View < p.view || decided.Sequence <= p.committee.Base.Sequence {
		obligedAt = min(obligedAt, max(p.enteredAt, p.createdAt))
	}
	// A stop of the clock restarts the leader's turn, but only until this leader has had the obligation for a whole
	// deadline. Otherwise a needed voter that pauses periodically would keep any leader in its view.
	startedAt := max(p.enteredAt, min(p.clock.ResumedAt(), max(obligedAt, p.enteredAt)+peers.QuorumTime(timeout*deadlinePercent/100)))
	heardAt := max(p.peers.GetPeer(p.committee.Leader(p.view)).HeardAt, p.engine.GetEnteredAt())
	// The limits on silence assume the default status interval, which is all that an idle leader sends.
	heardAt += max(p.committee.StatusInterval-p.committee.BaseTimeout/defaultStatusesPerTimeout, 0)
	o := observation{
		Timeout: timeout, Age: time.Duration(p.judgedAt - obligedAt), LeaderWait: time.Duration(p.judgedAt - max(obligedAt, startedAt)),
		Score: p.observed.Score, Silence: p.scaleDuration(p.peers.GetWait(heardAt)), IsUrgent: hasBatches, HasProposal: p.engine.HasProposal(),
		Extension: timeout - p.committee.BaseTimeout, DistanceAllowance: p.getDistanceAllowance(),
		QueueAllowance: p.scaleDuration(p.peers.Timing().GetBusyQueueAllowance()),
	}
	if !o.HasProposal {
		// Voters learn of a new epoch at different times, and dial a rotated key again.
		o.Silence, o.IsUrgent = max(o.Silence, time.Duration(p.clock.Now()-max(startedAt, p.createdAt))), hasBatches && p.view != p.committee.FirstView()
	}
	if o.Score = computeScore(o, elapsed); p.extension.recordWait(o, elapsed) {
		p.runtime.Mark("timeout_halved")
	}
	p.observed = o
}

// getDistanceAllowance returns what a commit takes longer if it needs the most distant follower. Faulty voters that
// answer statuses and withhold their votes hide that distance from the quorum clock.
func (p *Pacemaker) getDistanceAllowance() time.Duration {
	var longest time.Duration
	for _, voter := range p.committee.ListVoters() {
		if voter != p.committee.Leader(p.view) && p.peers.IsReachable(voter) {
			longest = max(longest, p.peers.GetDistance(voter))
		}
	}
	return p.scaleDuration(roundTripsPerCommit * max(longest-p.peers.Timing().Distance(), 0))
}

// enterView counts the view that ends as failed if its leader was near a limit, since most voters join a SUSPECT
// before their own limit is reached.
func (p *Pacemaker) enterView(view protocol.View) {
	o := &p.observed
	hasFailed := o.exceeds(o.LeaderWait, responsePercent/2) || o.exceeds(o.Score, scorePercent/2)
	if hasFailed && p.extension.recordFailedView(p.listMissingVoters(), p.committee.MaxFaulty()) {
		p.runtime.Mark("timeout_doubled")
	}
	p.view, p.enteredAt, p.hasChanged, o.LeaderWait, o.Score = view, p.clock.Now(), true, 0, 0
	p.skipUnreachableLeaders()
}

// checkPlacement suspects every view before the next one of a better placed leader. The leader only joins, because
// the others would answer its SUSPECT by ending just this view.
func (p *Pacemaker) checkPlacement() {
	if !p.engine.IsViewInstalled() || !p.peers.IsQuorumReachable() {
		return
	}
	p.placement.Tick(p.view)
	if candidate, found := p.placement.FindBetterLeader(p.view); found && !p.engine.IsLeader() {
		view := p.view
		for p.committee.Leader(view+1) != candidate {
			view++
		}
		p.suspectView(view, reasonMisplaced)
	}
}

// Inherit continues the pacemaker of the previous epoch. An epoch starts in the view that proposed it, so this
// replica suspects again every view that it had left.
func (p *Pacemaker) Inherit(previous *Pacemaker) {
	p.extension = previous.extension
	// The engines share one vote record, so previous.engine already reports the view of the new epoch.
	if previous.view > p.view && p.engine.MayVote() {
		p.lastLeftView = previous.view - 1
		p.suspectView(p.lastLeftView, reasonJoined)
	} else if previous.view == p.view && previous.committee.Leader(p.view) == p.committee.Leader(p.view) {
		p.enteredAt, p.observed.Score = previous.enteredAt, previous.observed.Score
	}
}
