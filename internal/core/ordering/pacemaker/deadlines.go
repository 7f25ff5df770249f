package pacemaker

import (
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// responsePercent is the share of the timeout after which a leader that has sent nothing, or no proposal, is
// suspected while batches wait. It is at least 4.8 round trips. See journal/short-timeouts.md.
const responsePercent = 40

const reasonOverdue = "request_overdue"

// A view has succeeded once it has lasted this many timeouts with no expired deadline, by which time
// everything pending at its start has been ordered.
const timeoutsUntilSuccess = 3

// expiry is a deadline that expired while this replica may have been behind.
type expiry struct {
	waitingSince time.Duration
	certified    protocol.Sequence
	// lacksQuorum is set if no quorum has claimed to vote and nothing has been certified since the expiry.
	// quorumReturnedAt is when that ended, or 0.
	lacksQuorum      bool
	quorumReturnedAt time.Duration
}

// Tick checks the deadlines.
func (p *Pacemaker) Tick() {
	p.Advance()
	p.hasChanged = true
	p.skipUnreachableLeaders()
	if p.engine.HasStaleProposal() {
		p.suspectView(p.view, "stale_proposal")
	}
	waitingSince, reason := p.getOldestWait()
	wait := p.getLeaderWait(waitingSince)
	p.timing.RecordLeaderWait(wait)
	if reason == reasonOverdue && p.timing.IsBusy() {
		// A flood lengthens every queue, and a view change would only add to the backlog.
		wait -= p.timing.ViewTimeout()
	}
	if p.tuning.FreezeViewTimers || !p.engine.MayVote() || p.view == 0 {
		return
	}
	if !p.peers.IsQuorumReachable() {
		if p.engine.IsLeader() && p.runtime.Now()-max(p.peers.GetQuorumHeardAt(), p.engine.GetEnteredAt()) > p.timing.ViewTimeout() {
			p.suspectView(p.view, "leader_lost_quorum")
		}
		return
	}
	p.checkLeader()
	p.checkPlacement()
	if p.expiry != nil && (waitingSince > p.expiry.waitingSince || wait <= p.timing.GetCommitTimeout()) {
		p.expiry = nil
	}
	if p.expiry == nil && wait > p.timing.GetCommitTimeout() {
		p.expiry = &expiry{waitingSince: waitingSince, certified: p.chain.GetCertifiedID().Sequence, lacksQuorum: !p.peers.IsQuorumVoting()}
	}
	if p.expiry != nil && p.isExpiryDue() {
		// A leader's SUSPECT ends its view, which one replica's deadline must not do.
		if !p.engine.IsLeader() {
			p.suspectView(p.view, reason)
		}
		p.recordFailure()
	}
	if !p.hasFailed && p.hasViewMatured() && wait <= p.timing.ViewTimeout() {
		p.timing.RecordSuccessfulView()
	}
}

// isExpiryDue reports whether the leader is to blame for the expired deadline. No leader can commit while the
// replicas that a quorum needs are catching up, so the deadline then restarts, once.
func (p *Pacemaker) isExpiryDue() bool {
	e, now := p.expiry, p.runtime.Now()
	if e.lacksQuorum && (p.peers.IsQuorumVoting() || p.chain.GetCertifiedID().Sequence > e.certified) {
		e.lacksQuorum, e.quorumReturnedAt = false, now
	}
	return !e.lacksQuorum && (e.quorumReturnedAt == 0 || p.getLeaderWait(e.quorumReturnedAt) > p.timing.ViewTimeout()) && p.chain.Tip().Sequence >= e.certified
}

// getLeaderWait returns the time since a moment, apart from what a quorum's disks or links would have needed.
func (p *Pacemaker) getLeaderWait(since time.Duration) time.Duration {
	return p.peers.GetWaitApartFromDisks(since) - peers.RoundTripsPerCommit*p.timing.RoundTripExcess()
}

// checkLeader suspects a leader that is silent, has not proposed or throttles, and makes a degraded one hand over.
func (p *Pacemaker) checkLeader() {
	timeout, enteredAt := p.timing.ViewTimeout(), p.engine.GetEnteredAt()
	if p.engine.IsLeader() {
		if p.peers.GetDegradedDuration() > p.committee.BaseTimeout {
			p.suspectView(p.view, "degraded")
		}
		return
	}
	silence := p.peers.GetWait(max(p.peers.GetPeer(p.committee.Leader(p.view)).HeardAt, enteredAt))
	responseTimeout := timeout * responsePercent / 100
	// Voters learn of a new epoch at different times, and dial a rotated key again, so its first leader gets the whole timeout.
	isEpochStart := p.committee.Epoch > 0 && p.view == p.committee.FirstView() && !p.engine.HasProposal()
	isResponseDue := p.demand.HasBatches() && !p.timing.IsSaturated() && !isEpochStart
	switch {
	case silence > timeout || isResponseDue && silence-peers.RoundTripsPerCommit*p.timing.RoundTripExcess() > responseTimeout:
		p.suspectView(p.view, "leader_silent")
	case isResponseDue && !p.engine.HasProposal() && p.getLeaderWait(enteredAt) > responseTimeout && p.peers.IsQuorumVoting():
		p.suspectView(p.view, "no_proposal")
		p.recordFailure()
	case p.demand.HasInheritedRequest() && p.getLeaderWait(enteredAt) > timeout/2 && p.peers.IsQuorumVoting() &&
		p.chain.Tip().Sequence >= p.chain.GetCertifiedID().Sequence:
		p.suspectView(p.view, "inherited_request")
		p.recordFailure()
	case p.demand.IsThrottled():
		p.suspectView(p.view, "leader_throttles")
	}
}

func (p *Pacemaker) recordFailure() {
	if !p.hasFailed && !p.hasViewMatured() {
		p.timing.RecordFailedView()
	}
	p.hasFailed = true
}

func (p *Pacemaker) hasViewMatured() bool {
	return p.peers.GetWait(p.engine.GetEnteredAt()) > timeoutsUntilSuccess*p.timing.ViewTimeout()
}

// checkPlacement suspects every view before the next one of a better placed leader.
func (p *Pacemaker) checkPlacement() {
	if !p.engine.IsViewInstalled() || !p.hasViewMatured() {
		return
	}
	p.placement.Tick(p.view)
	if candidate, found := p.placement.FindBetterLeader(p.view); found {
		view := p.view
		for p.committee.Leader(view+1) != candidate {
			view++
		}
		p.suspectView(view, "leader_misplaced")
	}
}

// getOldestWait returns since when the leader has owed progress, which is now if it owes none.
func (p *Pacemaker) getOldestWait() (since time.Duration, reason string) {
	decided, enteredAt := p.chain.GetDecidedID(), p.engine.GetEnteredAt()
	hasStarted := decided.View >= p.view && decided.Sequence > p.committee.Base.Sequence
	switch since, found := p.demand.GetOldestReport(); {
	case found && p.continuesInheritedWait(since):
		return p.inheritedSince, reasonOverdue
	case !hasStarted:
		return enteredAt, "view_not_started"
	case found:
		return since, reasonOverdue
	}
	return p.runtime.Now(), ""
}

// continuesInheritedWait reports whether a report at reportedAt may be for a request of the previous epoch.
func (p *Pacemaker) continuesInheritedWait(reportedAt time.Duration) bool {
	return p.inheritedSince > 0 && reportedAt-p.engine.GetEnteredAt() < p.timing.ViewTimeout()/2
}

// InheritWait continues the deadline of the previous epoch if the leader is the same. Origins sign their requests
// again in each epoch, so a leader could otherwise censor for as long as it has changes to order.
func (p *Pacemaker) InheritWait(previous *Pacemaker) {
	switch since, found := previous.demand.GetOldestReport(); {
	case p.view != previous.view || p.committee.Leader(p.view) != previous.committee.Leader(p.view):
	case found && !previous.continuesInheritedWait(since):
		p.inheritedSince = since
	case found || previous.continuesInheritedWait(p.runtime.Now()):
		p.inheritedSince = previous.inheritedSince
	}
}
