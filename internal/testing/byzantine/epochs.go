package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// EnterEpoch implements environment.Environment.
func (b *Replica) EnterEpoch(epochs *protocol.Epochs) {
	if committee := epochs.Latest(); committee.Epoch > b.Committee.Epoch {
		b.previousIdentity = b.Identity
		if b.config.FindSigner != nil {
			b.Signer = b.config.FindSigner(committee.Members[b.Self].ReplicaKey)
		}
		b.setCommittee(committee)
	}
	b.Environment.EnterEpoch(epochs)
}

func (b *Replica) setCommittee(committee *protocol.Committee) {
	b.Committee, b.viewChanges = committee, make([]*protocol.ViewChange, committee.MemberCount())
	b.correctReplicas = slices.DeleteFunc(slices.Clone(committee.ListVoters()), func(voter protocol.MemberID) bool { return !b.isCorrect(voter) })
}

// newUnapprovedChange returns a valid successor with forged approvals.
func (b *Replica) newUnapprovedChange() *protocol.EpochChange {
	next := b.Committee.NewSuccessor()
	next.Version, next.CheckpointBlocks = protocol.MaxVersion, 1<<40
	approval := b.NewChangeApproval(&next).ReplicaSignature
	return &protocol.EpochChange{Next: next, Approvals: forgeSignatures(b.chooseForgery(), approval, b.Committee.Quorum())}
}

// newEpochForger approves changes that nobody requested, and broadcasts invalid epoch proofs: with a forged
// certificate, with a genuine one of another block, and with the prepare certificate of a genuine last block.
func newEpochForger(b *Replica) behavior {
	var proposed *protocol.Block
	var committed protocol.CertifiedBlock
	broadcastProof := func(proof *protocol.EpochProof) {
		b.Environment.Broadcast(&protocol.EpochProofs{Proofs: []*protocol.EpochProof{proof}})
	}
	forge := func() {
		last := b.Committee.NewChild(b.Committee.GetHeader(committed), protocol.BlockContent{View: b.status.EnteredView, Change: b.newUnapprovedChange()})
		b.Environment.Broadcast(b.NewChangeApproval(&last.Change.Next))
		switch vote := b.NewVote(protocol.PhaseCommit, last.ID()); {
		case b.random.IntN(4) > 0:
			// An invalid proof causes a quarantine, which would hide the other attempts.
		case committed.Block != nil && b.random.IntN(2) == 0:
			broadcastProof(&protocol.EpochProof{Last: last, Descendant: committed.Block, Certificate: committed.Certificate})
		default:
			signatures := forgeSignatures(b.chooseForgery(), vote.ReplicaSignature, b.Committee.Quorum())
			broadcastProof(&protocol.EpochProof{Last: last, Certificate: &protocol.Certificate{Phase: vote.Phase, Block: vote.Block, Signatures: signatures}})
		}
	}
	accept := func(_ protocol.MemberID, message protocol.Message) bool {
		switch typed := message.(type) {
		case *protocol.Proposal:
			proposed = typed.Block
		case *protocol.Certificate:
			switch {
			case proposed == nil || typed.Block != proposed.ID():
			case typed.Phase == protocol.PhaseCommit:
				committed = protocol.CertifiedBlock{Block: proposed, Certificate: typed}
			case proposed.Change != nil:
				broadcastProof(&protocol.EpochProof{Last: proposed, Certificate: typed})
			}
		}
		return true
	}
	return behavior{start: func() { b.repeatEvery(b.config.Timeout, forge) }, accept: accept}
}

// newEpochWithholder approves no change and passes on no proof. It shows the commit of an epoch's last
// block to one correct replica only.
func newEpochWithholder(b *Replica) behavior {
	var last *protocol.Block
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.ChangeApproval, *protocol.EpochProofs:
			return
		case *protocol.Proposal:
			if typed.Block.Change != nil {
				last = typed.Block
			}
		case *protocol.Certificate:
			if last != nil && typed.Phase == protocol.PhaseCommit && typed.Block == last.ID() && !b.isAmongFirst(1, to) {
				return
			}
		}
		forward(to, message)
	}}
}

// newEpochExtender follows its proposal of an epoch's last block with a descendant that is not empty, and
// certifies that if it can. It sends no commit certificate for the last block itself.
func newEpochExtender(b *Replica) behavior {
	chain := &fork{byzantineReplica: b}
	var last protocol.BlockID
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if certificate, ok := message.(*protocol.Certificate); ok && certificate.Phase == protocol.PhaseCommit && certificate.Block == last {
			return
		}
		forward(to, message)
		proposal, ok := message.(*protocol.Proposal)
		if !ok || proposal.Block.Change == nil {
			return
		}
		if parent := proposal.Block; parent.ID() != last {
			request := b.NewRecoveryRequest(b.NewNonce(), parent.GetRecovery(b.Self).Sequence)
			child := b.Committee.NewChild(parent, protocol.BlockContent{View: parent.View, RecoveryRequests: []protocol.RecoveryRequest{*request}})
			if b.random.IntN(2) == 0 {
				child.Closing = protocol.Hash{}
			}
			last = parent.ID()
			chain.showBlock(child.Seal())
		}
		forward(to, b.NewProposal(chain.tip))
	}
	return b.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}

// newRetiredKeySigner signs its votes under the previous epoch, with the key that it had then. It also goes
// on voting and suspecting after it has ceased to be a voter.
func newRetiredKeySigner(b *Replica) behavior {
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.Vote:
			message = b.previousIdentity.NewVote(typed.Phase, typed.Block)
		case *protocol.CheckpointVote:
			message = b.previousIdentity.NewCheckpointVote(typed.Checkpoint)
		}
		forward(to, message)
	}
	accept := func(_ protocol.MemberID, message protocol.Message) bool {
		if proposal, ok := message.(*protocol.Proposal); ok && !b.Committee.IsVoter(b.Self) {
			b.Environment.Broadcast(b.NewVote(protocol.PhasePrepare, proposal.Block.ID()))
			b.Environment.Broadcast(b.NewVote(protocol.PhaseCommit, proposal.Block.ID()))
			b.Environment.Broadcast(b.NewSuspect(proposal.Block.View))
		}
		return true
	}
	return behavior{send: send, accept: accept}
}
