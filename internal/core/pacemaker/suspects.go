package pacemaker

import (
	"cmp"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// HandleSuspect keeps a peer's highest SUSPECT.
func (p *Pacemaker) HandleSuspect(from protocol.MemberID, suspect *protocol.Suspect) {
	if !p.verifier.IsSignedBySender(from, suspect) || suspect.View < p.engine.GetEnteredView() {
		return
	}
	p.renewedAt[from] = p.clock.Now()
	if p.hasSuspected(from, suspect.View) {
		return
	}
	// Raising a SUSPECT that already covers the entered view matters only once f+1 replicas suspect it.
	if !p.hasSuspected(from, p.view) || p.hasSuspected(p.identity.Self, p.view) {
		p.isRecountDue = true
	}
	p.suspects.Put(suspect)
}

// GetOwnSuspect returns this replica's SUSPECT unless it is obsolete.
func (p *Pacemaker) GetOwnSuspect() *protocol.Suspect {
	if p.hasSuspected(p.identity.Self, p.engine.GetEnteredView()) {
		return p.suspects.Get(p.identity.Self)
	}
	return nil
}

func (p *Pacemaker) hasSuspected(replica protocol.MemberID, view protocol.View) bool {
	suspect := p.suspects.Get(replica)
	return suspect != nil && suspect.View >= view
}

// suspectView sends a SUSPECT of every view up to view, or renews one that covers them.
func (p *Pacemaker) suspectView(view protocol.View, cause reason) {
	p.renewedAt[p.identity.Self] = p.clock.Now()
	if p.hasSuspected(p.identity.Self, view) || !p.identity.IsVoter() {
		return
	}
	p.runtime.Mark("suspect_" + string(cause))
	p.runtime.Logger.Info("suspecting view", "view", view, "leader", p.committee.Leader(view), "reason", cause,
		"timeout", p.observed.Timeout, "age", p.observed.Age, "leader_wait", p.observed.LeaderWait,
		"fast_quorum_wait", p.observed.FastQuorumWait, "score", p.observed.Score, "omission", p.observed.Omission,
		"silence", p.observed.Silence, "urgent", p.observed.IsUrgent, "queue_allowance", p.observed.QueueAllowance,
		"clock_speed", p.peers.Timing().GetClockSpeed())
	suspect := p.identity.NewSuspect(view)
	p.suspects.Put(suspect)
	p.isRecountDue = true
	p.ownReason = cause
	p.runtime.Broadcast(suspect)
}

// countSuspects joins the (f+1)-th highest SUSPECT and certifies the quorum-th highest.
func (p *Pacemaker) countSuspects() {
	coversEnteredView := func(suspect *protocol.Suspect) bool { return suspect.View >= p.view }
	var current []*protocol.Suspect
	for p.isRecountDue {
		p.isRecountDue = false
		current = p.suspects.Select(p.committee.WeakQuorum(), coversEnteredView)
		if current == nil {
			return
		}
		slices.SortStableFunc(current, func(a, b *protocol.Suspect) int { return cmp.Compare(b.View, a.View) })
		// This replica's own SUSPECT and those of f faulty voters must not renew each other.
		includesCorrectPeer := len(current) > p.committee.WeakQuorum() || !p.hasSuspected(p.identity.Self, p.view)
		if p.engine.MayVote() && includesCorrectPeer {
			p.suspectView(current[p.committee.MaxFaulty()].View, reasonJoined)
		}
	}
	if len(current) >= p.committee.Quorum() {
		p.certifyTimeout(current[:p.committee.Quorum()])
	}
}

// certifyTimeout leaves the lowest view of quorum, which is sorted by descending view, if every signature is valid.
func (p *Pacemaker) certifyTimeout(quorum []*protocol.Suspect) {
	certificate := &protocol.TimeoutCertificate{View: quorum[len(quorum)-1].View}
	slices.SortFunc(quorum, func(a, b *protocol.Suspect) int { return cmp.Compare(a.Signer, b.Signer) })
	for _, suspect := range quorum {
		certificate.Suspects = append(certificate.Suspects, *suspect)
	}
	peers.VerifySelection(p.verifier, p.suspects, quorum, func(areValid bool) {
		p.isRecountDue = true
		if areValid {
			p.engine.LeaveView(certificate)
		}
	})
}

// dropExpiredSuspects removes each SUSPECT that has not been renewed, so that voters which had their reasons at
// different times do not add up to a view change. Nothing expires while a pending commit is past its deadline.
func (p *Pacemaker) dropExpiredSuspects() {
	if p.ownReason == reasonUnresponsive && !p.peers.IsQuorumReachable() {
		// The fault was this replica's own connection.
		p.dropSuspect(p.identity.Self)
	}
	if p.observed.isPastDeadline() {
		return
	}
	for _, voter := range p.committee.ListVoters() {
		if time.Duration(p.clock.Now()-p.renewedAt[voter]) > p.peers.Timing().GetBaseHeartbeatTimeout() {
			p.dropSuspect(voter)
		}
	}
}

// dropSuspect keeps this replica's SUSPECT of a view that it leads or has left, whose reason does not recur.
func (p *Pacemaker) dropSuspect(voter protocol.MemberID) {
	isPermanent := voter == p.identity.Self && (p.engine.IsLeader() || p.view <= p.lastLeftView)
	suspect := p.suspects.Get(voter)
	if suspect != nil && !isPermanent {
		p.suspects.Remove(suspect)
	}
}
