// Package peers holds what a replica has observed of the others, and the estimates that follow from it.
// docs/internals/timing.md describes them. The package is deterministic and performs no I/O.
package peers

import (
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/tokenbucket"
)

// Peer is what this replica has observed of another one.
type Peer struct {
	// HeardAt is when its last message arrived; 0 if none has.
	HeardAt time.Duration
	// IsDown is set from a refused redial until its next message.
	IsDown bool
	// Status is its latest status, which is only a claim; nil if none has arrived.
	Status   *protocol.Status
	StatusAt time.Duration
	// Loss is the persistent packet loss towards it, at StatusAt.
	Loss protocol.LossRate

	link
	receptions [protocol.ClassCount]reception
	lag        lagMeter
	jitter     time.Duration
	// sampled is the last status that gave a round trip, or nil.
	sampled *protocol.Status
	// downAt is when IsDown was last set.
	downAt time.Duration
}

// Table tracks the reachability of every member. It lives as long as the process.
type Table struct {
	clock        environment.Clock
	self         protocol.MemberID
	committee    *protocol.Committee
	timing       *Timing
	peers        []Peer
	getReception ReceptionSource

	startedAt     time.Duration
	quorumHeardAt time.Duration
	contactSince  time.Duration
	tickedAt      time.Duration
	// healthyAt and slowAt are the last ticks at which this replica was not degraded, and was measured as slow.
	healthyAt, slowAt time.Duration
	// slowWriteAt is the last tick at which its write delay exceeded the limit of a degradation.
	slowWriteAt time.Duration
	// certified is the highest block with a commit certificate, first seen at the tick certifiedAt.
	certified   protocol.Sequence
	certifiedAt time.Duration
	quorumClock QuorumClock
	scratch     []time.Duration
	// burstReserve pays for a load share below MinSustainedShare while no voter rejoins.
	burstReserve tokenbucket.Bucket
}

// NewTable returns a table that has heard from nobody.
func NewTable(runtime environment.Runtime, self protocol.MemberID, committee *protocol.Committee) *Table {
	t := &Table{clock: runtime, self: self, timing: &Timing{clock: runtime, loadShare: 1}, startedAt: runtime.Now()}
	t.EnterEpoch(committee)
	return t
}

// ExtendList returns list, which is indexed by member, with a zero element for each new member of committee.
func ExtendList[T any](list []T, committee *protocol.Committee) []T {
	return append(list, make([]T, max(committee.MemberCount()-len(list), 0))...)
}

// EnterEpoch counts quorums among the voters of committee from now on.
func (t *Table) EnterEpoch(committee *protocol.Committee) {
	t.committee, t.timing.committee, t.peers = committee, committee, ExtendList(t.peers, committee)
}

// Self returns this replica's member.
func (t *Table) Self() protocol.MemberID { return t.self }

// Committee returns the committee of the newest known epoch.
func (t *Table) Committee() *protocol.Committee { return t.committee }

// Timing returns the estimates, which Tick keeps up to date.
func (t *Table) Timing() *Timing { return t.timing }

// GetPeer returns a copy of the observations of member.
func (t *Table) GetPeer(member protocol.MemberID) Peer { return t.peers[member] }

// GetStatus returns the latest status of member, which is only a claim, or nil.
func (t *Table) GetStatus(member protocol.MemberID) *protocol.Status { return t.peers[member].Status }

// QuorumClock returns the clock of the pacemaker, which Tick advances.
func (t *Table) QuorumClock() *QuorumClock { return &t.quorumClock }

// RecordMessage notes that a message from peer arrived.
func (t *Table) RecordMessage(peer protocol.MemberID) {
	t.peers[peer].HeardAt, t.peers[peer].IsDown = t.clock.Now(), false
}

// RecordDown notes that peer refused a connection.
func (t *Table) RecordDown(peer protocol.MemberID) {
	t.peers[peer].IsDown, t.peers[peer].downAt = true, t.clock.Now()
}

// IsDownDuringContact reports whether peer has refused a connection during the current contact with a quorum. An
// earlier refusal may have come from the firewall that isolated this replica.
func (t *Table) IsDownDuringContact(peer protocol.MemberID) bool {
	return t.peers[peer].IsDown && t.peers[peer].downAt >= t.contactSince && t.IsQuorumReachable()
}

// GetDistance returns the round trip to member without queueing, or 0 if it is unknown.
func (t *Table) GetDistance(member protocol.MemberID) time.Duration {
	return min(t.peers[member].distance.getLowest(), t.peers[member].roundTrip.GetMinimum())
}

// RecordConnected forgets the status of peer, whose clock may have restarted.
func (t *Table) RecordConnected(peer protocol.MemberID) { t.peers[peer].Status = nil }

// RecordStatus keeps the latest status of a peer and measures the round trip from its echo. loss is that towards the peer.
func (t *Table) RecordStatus(from protocol.MemberID, status *protocol.Status, loss protocol.LossRate) {
	peer, now := &t.peers[from], t.clock.Now()
	peer.Status, peer.StatusAt, peer.Loss = status, now, loss
	// The delay of a status that a later one has overtaken is no longer that of the link.
	isReordered := peer.sampled != nil && status.SentAt < peer.sampled.SentAt && status.Echo < peer.sampled.Echo
	// An echo from before the start is of an earlier process's clock.
	if status.Echo >= t.startedAt && status.Echo <= now && !isReordered {
		peer.sampled = status
		peer.addSample(now, t.committee.BaseTimeout, now-status.Echo, max(loss, status.ReceiverLossRate))
	}
}

func (t *Table) isRecent(at time.Duration) bool {
	return at > 0 && t.clock.Now()-at < max(t.timing.NetworkTimeout()/2, t.timing.GetBaseHeartbeatTimeout())
}

// IsReachable reports whether peer has been heard within half a timeout, or GetBaseHeartbeatTimeout if that is longer.
func (t *Table) IsReachable(peer protocol.MemberID) bool {
	return peer != t.self && t.isReachable(&t.peers[peer])
}

func (t *Table) isReachable(peer *Peer) bool { return !peer.IsDown && t.isRecent(peer.HeardAt) }

// IsStatusCurrent reports whether the last status of peer answered a recent one, and so was not held up.
func (t *Table) IsStatusCurrent(peer protocol.MemberID) bool {
	return t.IsStatusSentWithin(peer, t.timing.NetworkTimeout())
}

// IsStatusSentWithin reports whether the echo in the last status of peer proves that it was sent at most maxAge ago.
// That requires a round trip of at most maxAge.
func (t *Table) IsStatusSentWithin(peer protocol.MemberID, maxAge time.Duration) bool {
	status := t.peers[peer].Status
	return status != nil && status.Echo >= max(t.startedAt, t.clock.Now()-maxAge) && status.Echo <= t.clock.Now()
}

// IsQuorumReachable reports whether a quorum, which may include this replica, was reachable at the last tick.
func (t *Table) IsQuorumReachable() bool { return t.isRecent(t.quorumHeardAt) }

// GetQuorumHeardAt returns the latest time since which a quorum has been heard.
func (t *Table) GetQuorumHeardAt() time.Duration { return t.quorumHeardAt }

// GetWait returns for how long this replica has been in contact with a quorum since a moment.
func (t *Table) GetWait(since time.Duration) time.Duration {
	return t.quorumHeardAt - max(since, t.contactSince)
}

// Tick updates the estimates and the quorum clock. certified is the highest block with a commit certificate.
func (t *Table) Tick(ownWriteDelay time.Duration, certified protocol.Sequence) {
	now := t.clock.Now()
	elapsed := now - t.tickedAt
	if certified != t.certified {
		t.certified, t.certifiedAt = certified, now
	}
	silence, _ := t.findQuorumValue(func(peer *Peer) (time.Duration, bool) { return now - peer.HeardAt, true })
	heardAt := now - silence
	if !t.IsQuorumReachable() && heardAt > t.quorumHeardAt || !t.isRecent(t.tickedAt) {
		t.contactSince = now
	}
	t.quorumHeardAt, t.tickedAt = heardAt, now
	previousWriteDelay := t.timing.ownWriteDelay
	t.timing.updateEstimates(t, ownWriteDelay)
	t.sampleReceptions()
	t.updateLinkBacklog()
	t.updateDegradation(previousWriteDelay)
	t.quorumClock.advance(t, elapsed)
}

func (t *Table) isVoting(peer *Peer) bool {
	return peer.Status != nil && peer.Status.Voting && t.isReachable(peer)
}

// canVote is isVoting, but includes a peer whose log is stalled: its votes are late, and still complete a quorum.
func (t *Table) canVote(peer *Peer) bool {
	return peer.Status != nil && (peer.Status.Voting || peer.Status.WriteDelay >= StallThreshold) && t.isReachable(peer)
}

// CanVote reports whether peer is reachable and claims to vote, or to be waiting for its disk.
func (t *Table) CanVote(peer protocol.MemberID) bool { return t.canVote(&t.peers[peer]) }
