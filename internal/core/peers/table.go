// Package peers holds what a replica has observed of the others, and owns the adaptive values that follow
// from it. docs/timing.md lists the cap of each. The package is deterministic and performs no I/O.
package peers

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/protocol"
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
	// PersistentLoss is the recent packet loss towards it if that is spread over time, and otherwise 0.
	PersistentLoss protocol.LossRate

	roundTrip Latency
	// baseRoundTrip is the lowest of the samples in roundTrip and all earlier ones.
	baseRoundTrip  time.Duration
	lastRoundTrip  time.Duration
	jitter         time.Duration
	resetBackoffAt time.Duration
}

// Table tracks the reachability of every member. It lives as long as the process.
type Table struct {
	clock     environment.Clock
	self      protocol.MemberID
	committee *protocol.Committee
	timing    *Timing
	peers     []Peer

	startedAt     time.Duration
	quorumHeardAt time.Duration
	contactSince  time.Duration
	tickedAt      time.Duration
	// healthyAt and slowAt are the last ticks at which this replica was not degraded, and was measured as slow.
	healthyAt, slowAt time.Duration
	loss              lossEstimate
	scratch           []int64
}

// NewTable returns a table that has heard from nobody.
func NewTable(runtime environment.Runtime, self protocol.MemberID, committee *protocol.Committee) *Table {
	t := &Table{clock: runtime, self: self, timing: &Timing{runtime: runtime}, startedAt: runtime.Now()}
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

// Timing returns the adaptive values, which Tick keeps up to date.
func (t *Table) Timing() *Timing { return t.timing }

// GetPeer returns a copy of the observations of member.
func (t *Table) GetPeer(member protocol.MemberID) Peer { return t.peers[member] }

// RecordMessage notes that a message from peer arrived.
func (t *Table) RecordMessage(peer protocol.MemberID) {
	if t.committee.IsVoter(peer) && t.clock.Now()-t.peers[peer].HeardAt > t.timing.NetworkTimeout() {
		t.timing.recordReturn(&t.peers[peer])
	}
	t.peers[peer].HeardAt, t.peers[peer].IsDown = t.clock.Now(), false
}

// RecordDown notes that peer refused a connection.
func (t *Table) RecordDown(peer protocol.MemberID) { t.peers[peer].IsDown = true }

// RecordConnected forgets the status of peer, whose clock may have restarted.
func (t *Table) RecordConnected(peer protocol.MemberID) { t.peers[peer].Status = nil }

// RecordStatus keeps the latest status of a peer and measures the round trip from its echo.
func (t *Table) RecordStatus(from protocol.MemberID, status *protocol.Status) {
	peer, now := &t.peers[from], t.clock.Now()
	peer.Status, peer.StatusAt = status, now
	// An echo from before the start is of an earlier process's clock.
	if status.Echo >= t.startedAt && status.Echo <= now {
		sample := now - status.Echo
		if peer.roundTrip.sampleCount == 0 || sample < peer.baseRoundTrip {
			peer.baseRoundTrip = sample
		}
		peer.roundTrip.AddSample(sample)
		peer.lastRoundTrip = sample
	}
}

func (t *Table) isRecent(at time.Duration) bool {
	return at > 0 && t.clock.Now()-at < t.timing.ViewTimeout()/2
}

// IsReachable reports whether peer has been heard within half a timeout.
func (t *Table) IsReachable(peer protocol.MemberID) bool {
	return peer != t.self && !t.peers[peer].IsDown && t.isRecent(t.peers[peer].HeardAt)
}

// IsStatusCurrent reports whether the last status of peer answered a recent one, and so was not held up.
func (t *Table) IsStatusCurrent(peer protocol.MemberID) bool {
	status := t.peers[peer].Status
	return status != nil && status.Echo >= max(t.startedAt, t.clock.Now()-t.timing.NetworkTimeout()) && status.Echo <= t.clock.Now()
}

// IsQuorumReachable reports whether a quorum, which may include this replica, was reachable at the last tick.
func (t *Table) IsQuorumReachable() bool { return t.isRecent(t.quorumHeardAt) }

// GetQuorumHeardAt returns the latest time since which a quorum has been heard.
func (t *Table) GetQuorumHeardAt() time.Duration { return t.quorumHeardAt }

// GetWait returns for how long this replica has been in contact with a quorum since a moment. It is
// the clock of every deadline, so deadlines do not run while the replica is cut off or paused.
func (t *Table) GetWait(since time.Duration) time.Duration {
	return t.quorumHeardAt - max(since, t.contactSince)
}

// GetWaitApartFromDisks is GetWait without the time that slow disks explain.
func (t *Table) GetWaitApartFromDisks(since time.Duration) time.Duration {
	return t.GetWait(since) - t.timing.getDiskTime(max(since, t.contactSince))
}

// Tick updates the quorum clock and the timing, in which ownWriteDelay is this replica's write delay.
func (t *Table) Tick(ownWriteDelay time.Duration) {
	now := t.clock.Now()
	silence, _ := t.findQuorumValue(func(peer *Peer) (time.Duration, bool) { return now - peer.HeardAt, true })
	heardAt := now - silence
	if !t.IsQuorumReachable() && heardAt > t.quorumHeardAt || !t.isRecent(t.tickedAt) {
		t.contactSince = now
	}
	t.quorumHeardAt, t.tickedAt = heardAt, now
	previousWriteDelay := t.timing.ownWriteDelay
	t.timing.updateEstimates(t, ownWriteDelay)
	t.updateDegradation(previousWriteDelay)
}

// findQuorumValue returns the lowest value that a quorum does not exceed, among the voters that have one.
// This replica counts as 0. While a quorum of correct voters has values, no other can raise the result.
func (t *Table) findQuorumValue(getValue func(*Peer) (time.Duration, bool)) (time.Duration, bool) {
	return findRankedValue(t, t.committee.IsVoter(t.self), getValue)
}

func findRankedValue[T ~int64](t *Table, includesSelf bool, getValue func(*Peer) (T, bool)) (T, bool) {
	if t.scratch = t.scratch[:0]; includesSelf {
		t.scratch = append(t.scratch, 0)
	}
	for _, voter := range t.committee.ListVoters() {
		if value, hasValue := getValue(&t.peers[voter]); hasValue && voter != t.self {
			t.scratch = append(t.scratch, int64(value))
		}
	}
	if len(t.scratch) < t.committee.Quorum() {
		return 0, false
	}
	slices.Sort(t.scratch)
	return T(t.scratch[t.committee.Quorum()-1]), true
}
