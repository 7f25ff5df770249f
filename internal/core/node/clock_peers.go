package node

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wallclock"
)

// This file compares a time of day with those that the peers claim in their statuses.

// getClockOffset returns how far the time that peer claims is ahead of own, a time of day at this moment,
// apart from what the delay of its status can explain.
func (n *Node) getClockOffset(peer protocol.MemberID, own time.Time) (offset time.Duration, isKnown bool) {
	if !n.peers.IsStatusCurrent(peer) {
		return 0, false
	}
	observed, now := n.peers.GetPeer(peer), n.runtime.Now()
	claimed := time.Unix(0, int64(observed.Status.WallClock))
	// The peer read its clock between Echo and StatusAt.
	lowest, highest := claimed.Sub(own.Add(observed.StatusAt-now)), claimed.Sub(own.Add(observed.Status.Echo-now))
	return max(lowest, min(highest, 0)), true
}

// getClockSkew returns how far the machine's clock is ahead of those of f+1 voters, or behind them if negative.
func (n *Node) getClockSkew() time.Duration {
	_, system := n.clock.readTimes()
	var offsets []time.Duration
	for _, voter := range n.identity.Committee.ListVoters() {
		if offset, isKnown := n.getClockOffset(voter, system); isKnown {
			offsets = append(offsets, offset)
		}
	}
	maxFaulty := n.identity.Committee.MaxFaulty()
	if len(offsets) <= maxFaulty {
		return 0
	}
	slices.Sort(offsets)
	lead, lag := min(offsets[maxFaulty], 0).Abs(), max(offsets[len(offsets)-1-maxFaulty], 0)
	if lead >= lag {
		return lead
	}
	return -lag
}

// hasQuorumReachedTime reports whether a quorum claims at least the time of day own. The delay of a status only lowers its claim.
func (n *Node) hasQuorumReachedTime(own time.Time) bool {
	count, earliest := 0, own.Add(-wallclock.Tolerance)
	for _, voter := range n.identity.Committee.ListVoters() {
		status := n.peers.GetStatus(voter)
		if voter == n.identity.Self || status != nil && status.WallClock.ToTime().Add(n.runtime.Now()-n.peers.GetPeer(voter).StatusAt).After(earliest) {
			count++
		}
	}
	return count >= n.identity.Committee.Quorum()
}

// hasQuorumAtTime reports whether this replica and the voting peers that claim the time of day own form a quorum.
func (n *Node) hasQuorumAtTime(own time.Time) bool {
	return n.countPeersAtTime(own)+1 >= n.identity.Committee.Quorum()
}

// countPeersAtTime counts the voting peers that claim the time of day own.
func (n *Node) countPeersAtTime(own time.Time) int {
	return n.countVotingPeers(own, func(offset time.Duration) bool { return offset.Abs() <= wallclock.Tolerance })
}

// isDistantTimeProved reports whether f+1 voting peers claim at least own, which is far ahead of the newest block.
// One of them is correct, and a correct voting replica claims such a time only if it has evidence for it.
func (n *Node) isDistantTimeProved(own time.Time) bool {
	peerCount := n.countVotingPeers(own, func(offset time.Duration) bool { return offset >= -wallclock.Tolerance })
	return peerCount >= n.identity.Committee.WeakQuorum()
}

// countVotingPeers counts the peers whose getClockOffset from own matches. It leaves out those that do not vote,
// since they may not have compared their clocks with the newest block.
func (n *Node) countVotingPeers(own time.Time, matches func(offset time.Duration) bool) (count int) {
	for _, voter := range n.identity.Committee.ListVoters() {
		offset, isKnown := n.getClockOffset(voter, own)
		if isKnown && n.peers.GetStatus(voter).Voting && matches(offset) {
			count++
		}
	}
	return count
}
