package consensus

import (
	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/protocol"
)

// neededTimeouts is for how many timeouts a replica asks for certificates after one has beaten its own tally.
const neededTimeouts = 2

// shouldBroadcastVotes reports whether this replica sends its votes to every replica. Replicas need not
// agree: the leader receives every vote and sends certificates to whoever needs them.
func (e *Engine) shouldBroadcastVotes() bool {
	isDistant := e.timing.Distance() >= e.tuning.BroadcastRoundTrip
	return e.tuning.BroadcastVotes || isDistant || e.view.slowQuorum.policy.BroadcastsStatements
}

// FillStatus tells the leader whether this replica forms certificates from broadcast votes in time. See
// journal/certificate-routing.md.
func (e *Engine) FillStatus(status *protocol.Status) {
	status.BroadcastsVotes = e.shouldBroadcastVotes()
	hasNeededCertificate := e.runtime.Now()-e.neededCertificateAt < neededTimeouts*e.committee.BaseTimeout
	if !status.BroadcastsVotes || e.lanes.IsPaused(e.identity.Self) || e.chain.IsBehind() || hasNeededCertificate {
		return
	}
	count := 0
	for _, voter := range e.committee.ListVoters() {
		claim := e.peers.GetPeer(voter).Status
		if voter == e.identity.Self && status.Voting || claim != nil && claim.BroadcastsVotes && claim.Voting && e.peers.IsReachable(voter) {
			count++
		}
	}
	status.FormsCertificates = count >= e.committee.Quorum()
}

// listLaggingMembers returns the followers that are catching up and get certificates from the leader. They need no
// votes, which are most of a thin link's traffic while blocks are small.
func (e *Engine) listLaggingMembers() (members []protocol.MemberID) {
	for _, member := range e.committee.ListActive() {
		status := e.peers.GetPeer(member).Status
		isLagging := status != nil && e.peers.IsReachable(member) && (status.LastCommitted+chain.Window < e.chain.Tip().Sequence || e.lanes.IsPaused(member))
		if isLagging && !status.FormsCertificates && member != e.GetLeader() {
			members = append(members, member)
		}
	}
	return members
}

// isReplayingOnFullLink excludes a member in a state transfer, which can vote as soon as that ends.
func (e *Engine) isReplayingOnFullLink(member protocol.MemberID, status *protocol.Status) bool {
	return e.lanes.IsPaused(member) && status.Demand == protocol.TransferDemand{}
}

// sendCertificate leaves out the replicas that form their own, but only while several blocks are in flight.
// Otherwise the link has room, and no later certificate would make up for a lost vote. Meanwhile a replica that replays
// on a full link gets only two commit certificates in each status interval, since it lacks the blocks for a vote.
func (e *Engine) sendCertificate(certificate *protocol.Certificate) {
	if e.relayCertificate(certificate) {
		return
	}
	isPipelined := e.view.lastProposed != nil && e.view.lastProposed.Sequence > certificate.Block.Sequence
	isForPaused := certificate.Phase == protocol.PhaseCommit && e.runtime.Now()-e.sentToPausedAt >= e.timing.StatusInterval()/2
	if isForPaused {
		e.sentToPausedAt = e.runtime.Now()
	}
	var excluded []protocol.MemberID
	for _, member := range e.committee.ListActive() {
		status := e.peers.GetPeer(member).Status
		if isPipelined && status != nil && (status.FormsCertificates || !isForPaused && e.isReplayingOnFullLink(member, status)) {
			excluded = append(excluded, member)
		}
	}
	e.runtime.Broadcast(certificate, excluded...)
}
