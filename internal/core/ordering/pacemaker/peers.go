// Package pacemaker decides when to suspect a view, discovers the current view from peers, and finds
// out whether a starting replica may vote. It is deterministic and performs no I/O.
package pacemaker

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/protocol"
)

// baseSampleCount keeps the slow first exchanges of a start from passing for distance.
const baseSampleCount = 6

// maxClaimedWriteDelay bounds what peers can add to a deadline when no correct quorum is reachable.
const maxClaimedWriteDelay = 5 * time.Second

// Peer is what this replica has observed of another one.
type Peer struct {
	// HeardAt is when its last message arrived; 0 if none has.
	HeardAt time.Duration
	// IsDown is set from a refused redial until its next message.
	IsDown bool
	// Status is its latest status, which is only a claim; nil if none has arrived.
	Status   *protocol.Status
	StatusAt time.Duration

	roundTrip environment.Latency
	// baseRoundTrip is the lowest of the samples in roundTrip and all earlier ones.
	baseRoundTrip time.Duration
	lastRoundTrip time.Duration
}

// Peers tracks the reachability of every replica.
type Peers struct {
	*environment.Context
	// List is indexed by replica.
	List []Peer

	startedAt time.Duration
	// surge is the recent peak by which the quorum's round trip exceeded RoundTrip, which reacts too slowly
	// to a burst of load. It is at most a quarter of a timeout.
	surge         time.Duration
	ownWriteDelay time.Duration
	quorumHeardAt time.Duration
	contactSince  time.Duration
	tickedAt      time.Duration
	scratch       []time.Duration
}

// NewPeers returns a tracker that has heard from nobody.
func NewPeers(context *environment.Context) *Peers {
	return &Peers{Context: context, List: make([]Peer, context.Committee.MemberCount()), startedAt: context.Now()}
}

// RecordMessage notes that a message from peer arrived.
func (p *Peers) RecordMessage(peer protocol.MemberID) {
	p.List[peer].HeardAt, p.List[peer].IsDown = p.Now(), false
}

func (p *Peers) recordStatus(from protocol.MemberID, status *protocol.Status) {
	peer, now := &p.List[from], p.Now()
	peer.Status, peer.StatusAt = status, now
	// An echo from before the start is of an earlier process's clock.
	if status.Echo >= p.startedAt && status.Echo <= now {
		sample := now - status.Echo
		if peer.roundTrip.SampleCount == 0 || sample < peer.baseRoundTrip {
			peer.baseRoundTrip = sample
		}
		peer.roundTrip.AddSample(sample)
		peer.lastRoundTrip = sample
	}
}

// IsReachable reports whether peer has been heard within half a timeout.
func (p *Peers) IsReachable(peer protocol.MemberID) bool {
	state := &p.List[peer]
	return peer != p.Self && state.HeardAt > 0 && !state.IsDown && p.Now()-state.HeardAt < p.Timeout/2
}

// IsAnyCatchingUp reports whether a reachable peer claims not to be voting, or to be halfway to the lag
// at which it stops.
func (p *Peers) IsAnyCatchingUp() bool {
	for index := range p.List {
		status := p.List[index].Status
		if status != nil && (!status.Voting || status.Certified > status.LastExecuted+consensus.Window/2) && p.IsReachable(protocol.MemberID(index)) {
			return true
		}
	}
	return false
}

// HearsQuorum reports whether a quorum, this replica included, was reachable at the last tick.
func (p *Peers) HearsQuorum() bool {
	return p.quorumHeardAt > 0 && p.Now()-p.quorumHeardAt < p.Timeout/2
}

// getWait returns for how long this replica has been in contact with a quorum since a moment. It is
// the clock of every deadline, so deadlines do not run while the replica is cut off or paused.
func (p *Peers) getWait(since time.Duration) time.Duration {
	return p.quorumHeardAt - max(since, p.contactSince)
}

// Tick updates the quorum clock, the round trip and the write delay, of which ownWriteDelay is this
// replica's part.
func (p *Peers) Tick(ownWriteDelay time.Duration) {
	now := p.Now()
	// Every quorum waits at least this long. Liars can raise it only to the delay of a correct replica.
	quorumWriteDelay, _ := p.findQuorumEstimate(0, func(peer *Peer) time.Duration { return peer.Status.WriteDelay })
	p.ownWriteDelay, p.WriteDelay = ownWriteDelay, max(ownWriteDelay, min(quorumWriteDelay, maxClaimedWriteDelay))
	p.scratch = p.scratch[:0]
	for index := range p.List {
		if index != int(p.Self) {
			p.scratch = append(p.scratch, p.List[index].HeardAt)
		}
	}
	slices.Sort(p.scratch)
	heardAt := p.scratch[len(p.scratch)-(p.Committee.Quorum()-1)]
	if !p.HearsQuorum() && heardAt > p.quorumHeardAt || now-p.tickedAt > p.Timeout/2 {
		p.contactSince = now
	}
	p.quorumHeardAt, p.tickedAt = heardAt, now

	if roundTrip, found := p.findQuorumEstimate(2, func(peer *Peer) time.Duration { return peer.roundTrip.GetMinimum() }); found {
		// Statuses that were buffered during a pause look as slow as the pause was long. Retry deadlines
		// keep the round trip from which they were computed, so it rises no faster than time passes.
		p.RoundTrip = min(roundTrip, p.RoundTrip+p.Committee.TickInterval())
	}
	if roundTrip, found := p.findQuorumEstimate(baseSampleCount, func(peer *Peer) time.Duration { return peer.baseRoundTrip }); found {
		p.BaseRoundTrip = min(roundTrip, p.RoundTrip)
	}
	latest, _ := p.findQuorumEstimate(2, func(peer *Peer) time.Duration { return peer.lastRoundTrip })
	p.surge = min(max(latest-p.RoundTrip, p.surge-p.Committee.TickInterval()/8, 0), p.NetworkTimeout/4)
}

// findQuorumEstimate returns the estimate within which a quorum answers, among the recently heard peers
// with at least minSampleCount samples.
func (p *Peers) findQuorumEstimate(minSampleCount int, getEstimate func(*Peer) time.Duration) (time.Duration, bool) {
	now := p.Now()
	p.scratch = p.scratch[:0]
	for index := range p.List {
		if peer := &p.List[index]; peer.Status != nil && peer.roundTrip.SampleCount >= minSampleCount && now-peer.StatusAt < 4*p.Timeout {
			p.scratch = append(p.scratch, getEstimate(peer))
		}
	}
	rank := p.Committee.Quorum() - 1
	if len(p.scratch) < rank {
		return 0, false
	}
	slices.Sort(p.scratch)
	return p.scratch[rank-1], true
}
