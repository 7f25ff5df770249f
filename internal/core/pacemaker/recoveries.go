package pacemaker

import (
	"maps"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// slowQuorumPercent is the part of the base timeout after which a vote or claim without a quorum shows a slow quorum.
// It exceeds the time to relay a withheld proposal, and a view's first three quorums fit the deadline at that speed.
const slowQuorumPercent = 40

// renewalPercent is the part of the base timeout without a pending commit past the ordinary deadline after which each
// voter may recover again. It exceeds that deadline, so every commit that was pending at its start has been met.
const renewalPercent = 2 * deadlinePercent

// recoveries tracks the voters whose absence may have caused the backoff. Once one of them votes again, the backoff is
// probably obsolete. A faulty voter can feign that, so a recovery does not end the extension: for f+1 failed views, it
// restricts it to the waits for a quorum. See journal/bugs/r1201-extension-after-an-absence.md.
type recoveries struct {
	// hasRecovered has a key for each voter that was absent at a failed view. Each voter recovers once until the leaders
	// have needed no extension for a while, so faulty voters cannot deny the extension to slow leaders for ever.
	hasRecovered map[protocol.MemberID]bool
	// restrictedViewCount is the number of views that may yet fail before the extension applies to every wait again.
	restrictedViewCount int
	// slowQuorumAt is the last recovery, or the last tick at which this replica waited for a slow quorum.
	slowQuorumAt peers.QuorumTime
	// overdueAt is the last observation in which a pending commit was past the ordinary deadline.
	overdueAt peers.QuorumTime
}

func newRecoveries() recoveries { return recoveries{hasRecovered: map[protocol.MemberID]bool{}} }

// recordAbsences is called for each failed view.
func (p *Pacemaker) recordAbsences() {
	r := &p.recoveries
	r.restrictedViewCount = max(r.restrictedViewCount-1, 0)
	for _, voter := range p.committee.ListVoters() {
		_, isKnown := r.hasRecovered[voter]
		if !isKnown && voter != p.identity.Self && !p.peers.CanVote(voter) {
			r.hasRecovered[voter] = false
		}
	}
}

// updateRecoveries is called at each tick.
func (p *Pacemaker) updateRecoveries() {
	r := &p.recoveries
	if p.backoff.doublings == 0 {
		clear(r.hasRecovered)
		r.restrictedViewCount = 0
		return
	}
	p.renewRecoveries()
	for _, voter := range p.committee.ListVoters() {
		hasRecovered, wasAbsent := r.hasRecovered[voter]
		if wasAbsent && !hasRecovered && p.peers.CanVote(voter) {
			p.runtime.Mark("extension_restricted")
			r.hasRecovered[voter] = true
			r.restrictedViewCount = p.committee.WeakQuorum()
			r.slowQuorumAt = p.clock.Now()
		}
	}
	if p.isQuorumWaitAbove(slowQuorumPercent) {
		r.slowQuorumAt = p.clock.Now()
	}
}

// renewRecoveries forgets the past recoveries once the leaders have needed no extension for renewalPercent.
func (p *Pacemaker) renewRecoveries() {
	r, baseTimeout := &p.recoveries, p.committee.BaseTimeout
	if p.observed.Age > baseTimeout*deadlinePercent/100 {
		r.overdueAt = p.observedAt
	}
	if time.Duration(p.observedAt-r.overdueAt) > baseTimeout*renewalPercent/100 {
		maps.DeleteFunc(r.hasRecovered, func(_ protocol.MemberID, hasRecovered bool) bool { return hasRecovered })
	}
}

// isExtensionRestricted reports whether the entered view is extended only for waits for a slow quorum.
func (p *Pacemaker) isExtensionRestricted() bool {
	return p.recoveries.restrictedViewCount > 0 && p.getViewDoublings() > 0
}

// getFastQuorumWait returns the part of leaderWait to which the extension does not apply.
func (p *Pacemaker) getFastQuorumWait(leaderWait time.Duration) time.Duration {
	if !p.isExtensionRestricted() {
		return 0
	}
	return min(leaderWait, time.Duration(p.observedAt-p.recoveries.slowQuorumAt))
}
