package pacemaker

import (
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// dropExpiredSuspects removes each SUSPECT that has not been renewed, so that voters which had their reasons at
// different times do not add up to a view change. Nothing expires while an obligation is past its deadline.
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
	if suspect := p.suspects.Get(voter); suspect != nil && !isPermanent {
		p.suspects.Remove(suspect)
	}
}
