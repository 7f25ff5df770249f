package safety

import (
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// persistIntervals is the number of status intervals between writes of the peers' counters.
const persistIntervals = 5

// counterList holds the highest counter that each member has sent. A counter is verified only by its
// owner, who alone is harmed by an invalid one.
type counterList []protocol.SignedCounter

// Code implements protocol.Codable.
func (l *counterList) Code(c *protocol.Codec) {
	protocol.List(c, (*[]protocol.SignedCounter)(l), protocol.MaxReplicas)
}

// PeerCounters remembers the counters of the other members, with which they detect their old disks.
type PeerCounters struct {
	runtime environment.Runtime
	peers   *peers.Table
	log     *groupcommit.Queue

	counters    counterList
	haveChanged bool
	persistedAt time.Duration
}

// LoadPeerCounters restores the counters from recovery.
func LoadPeerCounters(runtime environment.Runtime, table *peers.Table, log *groupcommit.Queue, recovery *storage.Recovery) (*PeerCounters, error) {
	p := &PeerCounters{runtime: runtime, peers: table, log: log}
	_, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterPeerCounters, &p.counters)
	return p, err
}

func (p *PeerCounters) getCounter(member protocol.MemberID) *protocol.SignedCounter {
	p.counters = peers.ExtendList(p.counters, p.peers.Committee())
	return &p.counters[member]
}

// EnterEpoch forgets each counter that was sent under a replaced key, whose holder could otherwise keep the member
// from voting for good. Such a counter covers only votes of epochs that have ended.
func (p *PeerCounters) EnterEpoch(epochs *protocol.Epochs) {
	genesis, committee := epochs.GetCommittee(0), epochs.Latest()
	for _, member := range committee.ListActive() {
		hasGenesisKey := genesis.IsActive(member) && genesis.Members[member].ReplicaKey == committee.Members[member].ReplicaKey
		if counter := p.getCounter(member); !hasGenesisKey && committee.VerifyCounter(member, counter) != nil {
			*counter = protocol.SignedCounter{}
		}
	}
}

// RecordCounter keeps the highest counter of a peer.
func (p *PeerCounters) RecordCounter(from protocol.MemberID, counter *protocol.SignedCounter) {
	if highest := p.getCounter(from); counter.Counter.Compare(highest.Counter) > 0 {
		*highest, p.haveChanged = *counter, true
	}
}

// HandleProbe answers in every phase, so that a whole cluster can start together.
func (p *PeerCounters) HandleProbe(from protocol.MemberID, probe *protocol.Probe) {
	p.runtime.Send(from, &protocol.ProbeResponse{Nonce: probe.Nonce, Counter: *p.getCounter(from)})
}

// Tick persists the counters that have changed.
func (p *PeerCounters) Tick() {
	now := p.runtime.Now()
	if p.haveChanged && (p.persistedAt == 0 || now-p.persistedAt >= persistIntervals*p.peers.Committee().StatusInterval) {
		p.haveChanged = false
		p.persistedAt = now
		counters := slices.Clone(p.counters)
		p.log.SetRegister(groupcommit.RegisterPeerCounters, &counters)
		p.log.AfterSync(func() {})
	}
}
