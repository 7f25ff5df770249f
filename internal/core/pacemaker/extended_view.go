package pacemaker

import (
	"time"

	"mirova.example/viewsync/internal/core/consensus"
)

// isViewExtendable reports whether each voter applies its backoff to the entered view.
func (p *Pacemaker) isViewExtendable() bool { return p.view%p.extensionPeriod == 0 }

func (p *Pacemaker) getViewDoublings() int {
	if !p.isViewExtendable() {
		return 0
	}
	return p.backoff.doublings
}

// getLeaderTimeout returns the timeout of the entered view in the quorum clock.
func (p *Pacemaker) getLeaderTimeout() time.Duration {
	return p.committee.BaseTimeout << min(p.getViewDoublings(), maxLeaderDoublings)
}

// GetTimeout returns the timeout of the entered view in real time, with every doubling.
func (p *Pacemaker) GetTimeout() time.Duration {
	timeout := p.committee.BaseTimeout << p.getViewDoublings()
	return time.Duration(float64(timeout) / p.peers.Timing().GetClockSpeed())
}

func (p *Pacemaker) allowsSlowQuorum() bool { return p.getViewDoublings() > maxLeaderDoublings }

// applySlowQuorumPolicy applies the doublings beyond maxLeaderDoublings. They slow the quorum clock while a vote or
// claim of this replica is late in finding a quorum. Such a view routes those statements to every voter, so that a
// leader cannot cause that wait by withholding a certificate or its NEW-VIEW.
func (p *Pacemaker) applySlowQuorumPolicy() {
	baseTimeout := p.committee.BaseTimeout
	// A voter that was away has counted no failed views. If the view outlasts its deadline, the others have extended it.
	mayOthersWait := p.isViewExtendable() && p.observed.LeaderWait > baseTimeout*deadlinePercent/100
	isLate := p.observed.Age > baseTimeout*latePercent/100
	observesQuorum := p.allowsSlowQuorum() || p.isExtensionRestricted() && isLate
	p.engine.SetSlowQuorumPolicy(consensus.SlowQuorumPolicy{
		HasBackoff:           p.backoff.doublings > 0,
		IsAllowed:            p.allowsSlowQuorum(),
		ObservesQuorum:       observesQuorum,
		BroadcastsStatements: observesQuorum || mayOthersWait,
	})

	slowdownShift := 0
	if p.allowsSlowQuorum() && p.isQuorumWaitAbove(latePercent) {
		slowdownShift = p.getViewDoublings() - maxLeaderDoublings
	}
	p.clock.SetSlowdown(slowdownShift)
}

// isQuorumWaitAbove reports whether a vote or claim of this replica has lacked a quorum for over percent of the base timeout.
func (p *Pacemaker) isQuorumWaitAbove(percent time.Duration) bool {
	return p.scaleDuration(p.engine.GetQuorumWait()) > p.committee.BaseTimeout*percent/100
}
