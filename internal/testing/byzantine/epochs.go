package byzantine

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// EnterEpoch implements environment.Environment.
func (l *Liar) EnterEpoch(epochs *protocol.Epochs) {
	if committee := epochs.Latest(); committee.Epoch > l.Committee.Epoch {
		l.previousIdentity = l.Identity
		if l.config.FindSigner != nil {
			l.Signer = l.config.FindSigner(committee.Members[l.Self].ReplicaKey)
		}
		l.setCommittee(committee)
	}
	l.Environment.EnterEpoch(epochs)
}

func (l *Liar) setCommittee(committee *protocol.Committee) {
	l.Committee, l.viewChanges = committee, make([]*protocol.ViewChange, committee.MemberCount())
	l.correctReplicas = slices.DeleteFunc(slices.Clone(committee.ListVoters()), func(voter protocol.MemberID) bool { return !l.isCorrect(voter) })
}

// newUnapprovedChange returns a valid successor with forged approvals.
func (l *Liar) newUnapprovedChange() *protocol.EpochChange {
	next := l.Committee.NewSuccessor()
	next.Version, next.CheckpointBlocks = protocol.MaxVersion, 1<<40
	approval := l.NewChangeApproval(&next).ReplicaSignature
	return &protocol.EpochChange{Next: next, Approvals: forgeSignatures(l.chooseForgery(), approval, l.Committee.Quorum())}
}

// newEpochForger approves changes that nobody requested, and broadcasts invalid epoch proofs: with a forged
// certificate, with a genuine one of another block, and with the prepare certificate of a genuine last block.
func newEpochForger(l *Liar) behavior {
	var proposed *protocol.Block
	var committed protocol.CertifiedBlock
	broadcastProof := func(proof *protocol.EpochProof) {
		l.Environment.Broadcast(&protocol.EpochProofs{Proofs: []*protocol.EpochProof{proof}})
	}
	forge := func() {
		last := l.Committee.NewChild(l.Committee.GetHeader(committed), protocol.BlockContent{View: l.status.EnteredView, Change: l.newUnapprovedChange()})
		l.Environment.Broadcast(l.NewChangeApproval(&last.Change.Next))
		switch vote := l.NewVote(protocol.PhaseCommit, last.ID()); {
		case l.random.IntN(4) > 0:
			// An invalid proof causes a quarantine, which would hide the other attempts.
		case committed.Block != nil && l.random.IntN(2) == 0:
			broadcastProof(&protocol.EpochProof{Last: last, Descendant: committed.Block, Certificate: committed.Certificate})
		default:
			signatures := forgeSignatures(l.chooseForgery(), vote.ReplicaSignature, l.Committee.Quorum())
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
	return behavior{start: func() { l.repeatEvery(l.config.Timeout, forge) }, accept: accept}
}

// newEpochWithholder approves no change and passes on no proof. It shows the commit of an epoch's last
// block to one correct replica only.
func newEpochWithholder(l *Liar) behavior {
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
			if last != nil && typed.Phase == protocol.PhaseCommit && typed.Block == last.ID() && !l.isAmongFirst(1, to) {
				return
			}
		}
		forward(to, message)
	}}
}

// newEpochExtender follows its proposal of an epoch's last block with a descendant that is not empty, and
// certifies that if it can. It sends no commit certificate for the last block itself.
func newEpochExtender(l *Liar) behavior {
	chain := &fork{liar: l}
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
			request := l.NewRecoveryRequest(l.NewNonce(), parent.GetRecovery(l.Self).Sequence)
			child := l.Committee.NewChild(parent, protocol.BlockContent{View: parent.View, RecoveryRequests: []protocol.RecoveryRequest{*request}})
			if l.random.IntN(2) == 0 {
				child.Closing = protocol.Hash{}
			}
			last = parent.ID()
			chain.showBlock(child.Seal())
		}
		forward(to, l.NewProposal(chain.tip))
	}
	return l.withoutHandover(behavior{send: send, accept: chain.acceptMessage})
}

// newRetiredKeySigner signs its votes under the previous epoch, with the key that it had then. It also goes
// on voting and suspecting after it has ceased to be a voter.
func newRetiredKeySigner(l *Liar) behavior {
	send := func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.Vote:
			message = l.previousIdentity.NewVote(typed.Phase, typed.Block)
		case *protocol.CheckpointVote:
			message = l.previousIdentity.NewCheckpointVote(typed.Checkpoint)
		}
		forward(to, message)
	}
	accept := func(_ protocol.MemberID, message protocol.Message) bool {
		if proposal, ok := message.(*protocol.Proposal); ok && !l.Committee.IsVoter(l.Self) {
			l.Environment.Broadcast(l.NewVote(protocol.PhasePrepare, proposal.Block.ID()))
			l.Environment.Broadcast(l.NewVote(protocol.PhaseCommit, proposal.Block.ID()))
			l.Environment.Broadcast(l.NewSuspect(proposal.Block.View))
		}
		return true
	}
	return behavior{send: send, accept: accept}
}
