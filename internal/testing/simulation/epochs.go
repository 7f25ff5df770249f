package simulation

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// approvalInterval is the period at which operators repeat an approval, which a restart forgets.
const approvalInterval = 20 * time.Millisecond

// EnterEpoch implements environment.Environment.
func (i *instance) EnterEpoch(epochs *protocol.Epochs) {
	s, isRunning := i.simulation, i.epochs != nil
	i.epochs = epochs
	for _, proof := range epochs.ListProofs(0) {
		s.checkEpochProof(i.process, proof)
	}
	if isRunning {
		s.After(0, s.network.refreshConnections)
	}
	if isRunning && s.config.HasOperators {
		s.After(s.drawLatency(s.network.conditions.Delay), s.refreshClients) // The replica may now accept a new key.
	}
}

// checkEpochProof requires that all replicas end an epoch with one block, which a quorum has committed.
func (s *Simulation) checkEpochProof(p *process, proof *protocol.EpochProof) {
	last := proof.Last
	if next := s.epochs.GetCommittee(last.Epoch + 1); next != nil {
		if next.Base.Hash != last.Hash {
			s.Failf("agreement: replica %d ends epoch %d at sequence %d, another replica with a different block at %d",
				p.replica, last.Epoch, last.Sequence, next.Base.Sequence)
		}
		return
	}
	certificate := proof.Certificate
	isCertified := certificate.Block.Hash == last.Hash || proof.Descendant != nil && certificate.Block.Hash == proof.Descendant.Hash && proof.Descendant.Closing == last.Hash
	if !isCertified || certificate.Phase != protocol.PhaseCommit || s.messages.countVoters(certificate) < s.messages.quorum {
		s.Failf("epoch without a proof: replica %d left epoch %d without a commit certificate for sequence %d", p.replica, last.Epoch, last.Sequence)
	}
	if last.Sequence <= s.GetLastExecuted() && s.GetExecutedBlock(last.Sequence).Hash != last.Hash {
		s.Failf("agreement: replica %d ends epoch %d with a block that differs from the one executed at sequence %d", p.replica, last.Epoch, last.Sequence)
	}
	if !s.requestedChanges[last.Change.Next.Digest()] {
		s.Failf("validity: epoch %d has a configuration that no operator approved", last.Epoch+1)
	}
	if s.enterEpoch(s.epochs.Append(proof)); s.config.HasOperators {
		s.startAdmittedJoiners(s.epochs.GetCommittee(last.Epoch))
	}
	s.After(s.drawLatency(s.network.conditions.Delay), s.refreshClients)
}

func (s *Simulation) enterEpoch(epochs *protocol.Epochs) {
	s.epochs, s.Committee = epochs, epochs.Latest()
	s.result.EpochChangeCount = int(s.Committee.Epoch)
	s.tracef("epoch %d follows sequence %d, with voters %v of %v", s.Committee.Epoch, s.Committee.Base.Sequence, s.Committee.ListVoters(), s.Committee.ListActive())
	s.messages = newMessageChecker(s)
	s.epochMessages = append(s.epochMessages, s.messages)
	// Replicas approve these changes by themselves: version 2 at once, a later one when every voter reports it.
	for version := s.Committee.Version + 1; version <= protocol.MaxVersion; version++ {
		upgrade := s.Committee.NewSuccessor()
		upgrade.Version = version
		s.requestedChanges[upgrade.Digest()], s.requestedChange = true, &upgrade
	}
}

// NewSuccessor returns the configuration of the next epoch, for a script to edit and pass to RequestChange.
func (s *Simulation) NewSuccessor() protocol.Configuration {
	next := s.Committee.NewSuccessor()
	next.Version = protocol.MaxVersion
	return next
}

// AddObserver gives the next spare machine its place in next, and returns its ID. Start has an effect on
// that machine once the epoch has begun.
func AddObserver(next *protocol.Configuration) protocol.MemberID {
	key := newPlainKey(replicaKeyTag, len(next.Members))
	next.Members = append(next.Members, protocol.Member{Role: protocol.RoleObserver, ReplicaKey: signing.PublicKey(key)})
	return protocol.MemberID(len(next.Members) - 1)
}

// RotateKey gives member a new replica key in next.
func RotateKey(next *protocol.Configuration, member protocol.MemberID) {
	next.Members[member].ReplicaKey = getNextKey(next.Members[member].ReplicaKey)
}

// RequestChange makes the operator of each running replica approve next, soon and in random order, until
// its epoch begins or RequestChange is called again.
func (s *Simulation) RequestChange(next protocol.Configuration) {
	s.tracef("request epoch %d", next.Epoch)
	s.requestedChanges[next.Digest()], s.requestedChange = true, &next
	s.repeatApprovals(&next)
}

func (s *Simulation) repeatApprovals(next *protocol.Configuration) {
	if s.getPendingChange() != next {
		return
	}
	for _, p := range s.processes {
		if approver := p.getListener(); approver != nil && !approver.isPaused && approver.getEpoch()+1 == next.Epoch && s.drawEvent(0.5) {
			if err := approver.node.ApproveChange(*next); err != nil {
				s.Failf("replica %d cannot approve epoch %d: %v", p.replica, next.Epoch, err)
			}
		}
	}
	s.After(approvalInterval, func() { s.repeatApprovals(next) })
}

// getPendingChange returns the requested configuration of the next epoch, or nil.
func (s *Simulation) getPendingChange() *protocol.Configuration {
	if s.candidates != nil {
		return &(*s.candidates)[0].Next
	}
	if s.requestedChange == nil || s.requestedChange.Epoch <= s.Committee.Epoch {
		return nil
	}
	return s.requestedChange
}

// WaitForChange waits until the epoch that was requested last has begun at some replica.
func (s *Simulation) WaitForChange(timeout time.Duration) {
	s.pollUntil(timeout, time.Millisecond, func() error {
		if next := s.getPendingChange(); next != nil {
			return fmt.Errorf("epoch %d has not begun", next.Epoch)
		}
		return nil
	})
}

func (i *instance) getEpoch() protocol.Epoch { return i.epochs.Latest().Epoch }

// listJoinProofs returns the proofs up to the first epoch of the member, which its operator provides.
func (p *process) listJoinProofs() []*protocol.EpochProof {
	epochs, firstEpoch := p.simulation.epochs, protocol.Epoch(0)
	for int(p.replica) >= epochs.GetCommittee(firstEpoch).MemberCount() {
		firstEpoch++
	}
	return epochs.ListProofs(0)[:firstEpoch]
}

// acceptsPeer models the transport, which connects to the members of the latest two epochs if they hold
// their latest key. A faulty replica accepts everyone and presents whichever of its keys is expected.
func (i *instance) acceptsPeer(peer *instance) bool {
	latest, member := i.epochs.Latest(), peer.process.replica
	if i.process.isFaulty {
		return true
	}
	if !latest.IsActive(member) && !i.epochs.GetCommittee(max(latest.Epoch, 1)-1).IsActive(member) {
		return false
	}
	return peer.process.isFaulty || latest.Members[member].ReplicaKey == peer.epochs.Latest().Members[member].ReplicaKey
}
