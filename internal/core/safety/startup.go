package safety

import (
	"fmt"
	"math"
	"slices"

	"mirova.example/viewsync/internal/core/chain"
	"mirova.example/viewsync/internal/core/environment"
	"mirova.example/viewsync/internal/core/peers"
	"mirova.example/viewsync/internal/protocol"
)

// Phase is how far a process has come towards voting.
type Phase uint8

// Phases, in the order in which a process passes them.
const (
	// PhaseProbing lasts until a quorum of the newest committee has returned this member's counter.
	PhaseProbing Phase = iota
	// PhaseCatchingUp lasts until the process has executed what was committed when it started.
	PhaseCatchingUp
	// PhaseRecovering lasts until the recovery block of a member that lost its votes has committed. From
	// this phase on, clients are answered.
	PhaseRecovering
	PhaseReady
	// PhaseHalted follows any phase once execution has diverged, and never ends.
	PhaseHalted
)

// Ordering is the current epoch's ordering instance.
type Ordering interface {
	// CompleteRecovery reports whether claims from now on cover the recovery block at sequence.
	CompleteRecovery(sequence protocol.Sequence) bool
}

// Startup keeps a replica from voting until it has ruled out an old disk, caught up and, if it lost
// its votes, seen its recovery block commit.
type Startup struct {
	runtime environment.Runtime
	peers   *peers.Table
	record  *Record
	chain   *chain.Chain

	identity *protocol.Identity
	phase    Phase

	nonce        protocol.Nonce
	hasResponded []bool
	// isAwaited limits the signature checks to one per probe sent.
	isAwaited []bool
	// target is the sequence to execute before voting or answering clients. It can only fall.
	target          protocol.Sequence
	signedCounter   protocol.SignedCounter
	recoveryNonce   protocol.Nonce
	recoveryRequest *protocol.RecoveryRequest
}

// NewStartup returns the startup of a process. EnterEpoch must be called next.
func NewStartup(runtime environment.Runtime, table *peers.Table, record *Record, blocks *chain.Chain) *Startup {
	return &Startup{runtime: runtime, peers: table, record: record, chain: blocks, nonce: runtime.NewNonce()}
}

// EnterEpoch returns to PhaseProbing unless a quorum of the new committee has responded. Otherwise an old
// disk that only past members had confirmed could vote a second time in this epoch.
func (s *Startup) EnterEpoch(epochs *protocol.Epochs, identity *protocol.Identity) {
	s.identity = identity
	s.recoveryRequest = nil
	s.signedCounter = protocol.SignedCounter{}
	s.record.EnterEpoch(epochs)
	s.isAwaited = peers.ExtendList(s.isAwaited, identity.Committee)
	s.hasResponded = peers.ExtendList(s.hasResponded, identity.Committee)
	s.hasResponded[identity.Self] = true
	if !s.hasQuorumResponded() && s.phase != PhaseHalted {
		s.phase = PhaseProbing
	}
	s.target = math.MaxUint64
	s.endProbing()
}

func (s *Startup) hasQuorumResponded() bool {
	responseCount := 0
	for _, voter := range s.identity.Committee.ListVoters() {
		if s.hasResponded[voter] {
			responseCount++
		}
	}
	return responseCount >= s.identity.Committee.Quorum()
}

func (s *Startup) endProbing() {
	if s.phase == PhaseProbing && s.hasQuorumResponded() {
		s.phase = PhaseCatchingUp
	}
}

// Halt ends voting and answering for the rest of the process.
func (s *Startup) Halt() { s.phase, s.recoveryRequest = PhaseHalted, nil }

// Phase returns the current phase.
func (s *Startup) Phase() Phase { return s.phase }

// IsCaughtUp reports whether this process has executed what was committed when it started.
func (s *Startup) IsCaughtUp() bool { return s.phase == PhaseRecovering || s.phase == PhaseReady }

// IsHistoryUnknown reports whether the disk may have lost blocks, and this process has yet to catch up with them.
func (s *Startup) IsHistoryUnknown() bool {
	return s.phase <= PhaseCatchingUp && (s.record.votes.isLost || s.record.mayHideVotes())
}

// MayVote reports whether this process may sign votes, claims and proposals.
func (s *Startup) MayVote() bool { return s.phase == PhaseReady && s.identity.IsVoter() }

// IsRecoveryDurable reports whether the last recovery would survive a crash. Until then, the replica still
// counts among the f faults.
func (s *Startup) IsRecoveryDurable() bool {
	return s.record.durableCounter.Recovery >= s.record.recoverySequence
}

// GetSignedCounter returns the durable counter, for statuses.
func (s *Startup) GetSignedCounter() protocol.SignedCounter { return s.signedCounter }

// SendProbe asks peer for this replica's counter, unless it has answered.
func (s *Startup) SendProbe(peer protocol.MemberID) {
	if !s.hasResponded[peer] {
		s.isAwaited[peer] = true
		s.runtime.Send(peer, &protocol.Probe{Nonce: s.nonce})
	}
}

// HandleProbeResponse compares the returned counter with the log. A response that arrives after the
// quorum still counts as evidence. The sender's epoch is not above this replica's.
func (s *Startup) HandleProbeResponse(from protocol.MemberID, response *protocol.ProbeResponse) {
	if response.Nonce != s.nonce || s.hasResponded[from] || !s.isAwaited[from] {
		return
	}
	counter := &response.Counter
	accept := func(isVerified bool) {
		if isVerified && s.record.isOfAnotherDisk(counter.Counter) {
			s.runtime.Mark("old_disk_detected")
			s.record.recordReportedCounter(counter.Counter)
			s.record.markLost(fmt.Sprintf("replica %d holds counter %v, which this disk at %v has not signed", from, counter.Counter, s.record.votes.counter))
			if s.phase == PhaseReady {
				s.beginRecovery()
			}
		}
		s.hasResponded[from] = true
		s.endProbing()
	}
	if !s.record.isOfAnotherDisk(counter.Counter) {
		accept(false)
		return
	}
	isAhead := counter.Counter.Compare(s.record.votes.counter) > 0
	committee, self := s.identity.Committee, s.identity.Self
	// A correct peer may return a higher counter that is signed with a key of another epoch, so it is only asked again.
	var err error
	s.isAwaited[from] = false
	s.runtime.Submit(environment.QueueVerify, func() { err = committee.VerifyCounter(self, counter) }, func() {
		if err == nil || !isAhead {
			accept(err == nil)
		}
	})
}

// maySignCounter reports whether the durable counter may be signed. Before the first vote with a new key, it waits for
// the probes, because it would replace a lower counter of another disk at the peers.
func (s *Startup) maySignCounter() bool {
	order := s.record.durableCounter.Compare(s.record.keyStartCounter)
	return s.identity.IsActive() && (order > 0 || order == 0 && s.phase != PhaseProbing)
}

// Tick signs the durable counter, and lowers the catch-up target to what a correct reachable voter has
// certified.
func (s *Startup) Tick() {
	if counter := s.record.durableCounter; counter != s.signedCounter.Counter && s.maySignCounter() {
		s.signedCounter = s.identity.NewSignedCounter(counter)
	}
	if s.phase != PhaseCatchingUp {
		return
	}
	committee := s.identity.Committee
	var claims []protocol.Sequence
	for _, voter := range committee.ListVoters() {
		if voter == s.identity.Self {
			claims = append(claims, s.chain.GetCertifiedID().Sequence)
		} else if status := s.peers.GetPeer(voter).Status; status != nil && status.Epoch >= committee.Epoch && s.peers.IsReachable(voter) {
			claims = append(claims, status.Certified)
		}
	}
	if len(claims) >= committee.Quorum() {
		slices.Sort(claims)
		s.target = min(s.target, claims[len(claims)-committee.WeakQuorum()])
	}
}

// Advance moves to the next phase once that is safe.
func (s *Startup) Advance(lastExecuted protocol.Sequence, ordering Ordering) {
	if s.IsVerifyingGenesis() && max(lastExecuted, s.chain.GetCertifiedID().Sequence) > 0 {
		s.record.markLost("the cluster has blocks, and an earlier log of this member may have voted for them")
	}
	if s.phase == PhaseCatchingUp && lastExecuted >= s.target && !s.chain.IsBehind() && (!s.IsVerifyingGenesis() || s.areAllVotersAtGenesis()) {
		s.runtime.Logger.Info("caught up", "sequence", lastExecuted)
		s.phase = PhaseReady
		if s.record.votes.isLost {
			s.beginRecovery()
		}
	}
	if s.phase != PhaseRecovering || !s.identity.IsActive() {
		return
	}
	entry := s.chain.Tip().GetRecovery(s.identity.Self)
	switch {
	case entry.Sequence > 0 && entry.Nonce == s.recoveryNonce:
		if ordering.CompleteRecovery(entry.Sequence) {
			s.record.markRecovered(entry.Sequence)
			s.phase = PhaseReady
			s.recoveryRequest = nil
		}
	case s.recoveryRequest == nil || s.recoveryRequest.Previous != entry.Sequence:
		s.recoveryRequest = s.identity.NewRecoveryRequest(s.recoveryNonce, entry.Sequence)
		s.ResendRecoveryRequest()
	}
}

// IsVerifyingGenesis reports whether this process needs the answer of every voter before its first vote. A quorum is not
// enough for a log that may replace an earlier one, because the only voter that remembers its votes may be absent.
func (s *Startup) IsVerifyingGenesis() bool {
	return s.phase == PhaseCatchingUp && s.record.mayHideVotes()
}

// areAllVotersAtGenesis reports whether every other voter has answered the probe and claims no certified block.
func (s *Startup) areAllVotersAtGenesis() bool {
	return !slices.ContainsFunc(s.identity.Committee.ListVoters(), func(voter protocol.MemberID) bool {
		status := s.peers.GetPeer(voter).Status
		return voter != s.identity.Self && (!s.hasResponded[voter] || status == nil || status.Certified > 0)
	})
}

func (s *Startup) beginRecovery() {
	s.phase = PhaseRecovering
	s.recoveryNonce = s.runtime.NewNonce()
}

// ResendRecoveryRequest sends the pending request to every replica, so that all of them watch the leader.
func (s *Startup) ResendRecoveryRequest() {
	if s.recoveryRequest != nil {
		s.runtime.Broadcast(s.recoveryRequest)
	}
}
