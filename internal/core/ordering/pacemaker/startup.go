package pacemaker

import (
	"fmt"
	"math"
	"slices"
	"time"

	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/core/ordering/consensus"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
)

// counterList holds the highest counter that each replica has sent. A counter is verified only by its
// owner, who alone is harmed by an invalid one.
type counterList []protocol.SignedCounter

// Code implements protocol.Codable.
func (l *counterList) Code(c *protocol.Codec) {
	protocol.List(c, (*[]protocol.SignedCounter)(l), protocol.MaxReplicas)
}

// Startup keeps a replica from voting until it has ruled out an old disk, caught up and, if it lost
// its votes, seen its recovery block commit. It also remembers the counters of peers.
type Startup struct {
	*environment.Context
	engine *consensus.Engine
	peers  *Peers
	local  Local
	log    *groupcommit.Queue

	counters        counterList
	haveChanged     bool
	nextPersistedAt time.Duration

	nonce         protocol.Nonce
	hasResponded  []bool
	responseCount int
	// target is the sequence to execute before voting or answering clients. It can only fall.
	target     protocol.Sequence
	isCaughtUp bool

	recoveryNonce   protocol.Nonce
	recoveryRequest *protocol.RecoveryRequest
}

// NewStartup restores the counters of peers from recovery.
func NewStartup(engine *consensus.Engine, peers *Peers, local Local, log *groupcommit.Queue, recovery *storage.Recovery) (*Startup, error) {
	size := engine.Committee.MemberCount()
	s := &Startup{
		Context: engine.Context, engine: engine, peers: peers, local: local, log: log,
		counters: make(counterList, size), nonce: engine.NewNonce(), hasResponded: make([]bool, size), target: math.MaxUint64,
	}
	s.hasResponded[s.Self], s.responseCount = true, 1
	_, err := groupcommit.LoadRegister(recovery, groupcommit.RegisterPeerCounters, &s.counters)
	return s, err
}

// IsProbing reports whether fewer than a quorum have answered the probe.
func (s *Startup) IsProbing() bool { return s.responseCount < s.Committee.Quorum() }

// IsCaughtUp reports whether this process has executed what was committed when it started.
func (s *Startup) IsCaughtUp() bool { return s.isCaughtUp }

// RecordCounter keeps the highest counter of a peer.
func (s *Startup) RecordCounter(from protocol.MemberID, counter *protocol.SignedCounter) {
	if counter.Counter.Compare(s.counters[from].Counter) > 0 {
		s.counters[from], s.haveChanged = *counter, true
	}
}

// SendProbe asks peer for this replica's counter, unless it has answered.
func (s *Startup) SendProbe(peer protocol.MemberID) {
	if !s.hasResponded[peer] {
		s.Send(peer, &protocol.Probe{Nonce: s.nonce})
	}
}

// HandleProbe answers in every state, so that a whole cluster can start together.
func (s *Startup) HandleProbe(from protocol.MemberID, probe *protocol.Probe) {
	s.Send(from, &protocol.ProbeResponse{Nonce: probe.Nonce, Counter: s.counters[from]})
}

// HandleProbeResponse compares the returned counter with the log. A response that arrives after the
// quorum still counts as evidence.
func (s *Startup) HandleProbeResponse(from protocol.MemberID, response *protocol.ProbeResponse) {
	if response.Nonce != s.nonce || s.hasResponded[from] {
		return
	}
	counter := &response.Counter
	accept := func() {
		if own := s.engine.GetCounter(); counter.Counter.Compare(own) > 0 {
			s.Mark("old_disk_detected")
			s.engine.MarkVotesLost(fmt.Sprintf("replica %d holds counter %v, which is above this disk's %v", from, counter.Counter, own))
		}
		if !s.hasResponded[from] {
			s.hasResponded[from] = true
			s.responseCount++
		}
	}
	if counter.Counter.Compare(s.engine.GetCounter()) <= 0 {
		accept()
		return
	}
	s.Verify(from, func() error {
		if counter.Signer != s.Self {
			return fmt.Errorf("probe response holds the counter of replica %d", counter.Signer)
		}
		return s.Committee.VerifySigned(counter)
	}, accept)
}

// Tick lowers the catch-up target to what a correct reachable replica has certified, and persists the
// counters of peers.
func (s *Startup) Tick() {
	if s.haveChanged && s.Now() >= s.nextPersistedAt {
		s.haveChanged, s.nextPersistedAt = false, s.Now()+5*s.Committee.StatusInterval
		counters := slices.Clone(s.counters)
		s.log.SetRegister(groupcommit.RegisterPeerCounters, &counters)
		s.log.AfterSync(func() {})
	}
	if s.isCaughtUp || s.IsProbing() {
		return
	}
	claims := []protocol.Sequence{s.engine.Chain.GetCertifiedID().Sequence}
	for index := range s.peers.List {
		if status := s.peers.List[index].Status; status != nil && s.peers.IsReachable(protocol.MemberID(index)) {
			claims = append(claims, status.Certified)
		}
	}
	if len(claims) >= s.Committee.Quorum() {
		slices.Sort(claims)
		s.target = min(s.target, claims[len(claims)-s.Committee.WeakQuorum()])
	}
}

// Advance enables the engine once that is safe.
func (s *Startup) Advance() {
	if s.engine.IsEnabled() {
		return
	}
	if !s.isCaughtUp {
		if s.local.GetLastExecuted() < s.target || s.engine.Chain.IsBehind() {
			return
		}
		s.isCaughtUp = true
		s.Logger.Info("caught up", "sequence", s.local.GetLastExecuted())
	}
	if !s.engine.HasLostVotes() {
		s.engine.Enable()
		return
	}
	if s.recoveryRequest == nil {
		s.recoveryNonce = s.NewNonce()
	}
	entry := s.engine.Chain.Tip.GetRecovery(s.Self)
	switch {
	case entry.Sequence > 0 && entry.Nonce == s.recoveryNonce:
		if s.engine.CompleteRecovery(entry.Sequence) {
			s.recoveryRequest = nil
		}
	case s.recoveryRequest == nil || s.recoveryRequest.Previous != entry.Sequence:
		s.recoveryRequest = s.NewRecoveryRequest(s.recoveryNonce, entry.Sequence)
		s.ResendRecoveryRequest()
	}
}

// ResendRecoveryRequest sends the pending request to every replica, so that all of them watch the leader.
func (s *Startup) ResendRecoveryRequest() {
	if s.recoveryRequest != nil {
		s.Broadcast(s.recoveryRequest)
	}
}
