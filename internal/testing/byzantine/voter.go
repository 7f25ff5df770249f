package byzantine

import "mirova.example/viewsync/internal/protocol"

// newVoteWithholder stays connected but contributes to no certificate of another replica.
func newVoteWithholder(*Replica) behavior {
	return dropKinds(isAnyReplica, protocol.KindVote, protocol.KindInventory, protocol.KindSuspect,
		protocol.KindViewChange, protocol.KindCheckpointVote)
}

// newDoubleVoter votes at once in both phases for every proposal, without storing or checking it,
// and joins every SUSPECT.
func newDoubleVoter(b *Replica) behavior {
	var highestSuspected protocol.View
	return behavior{accept: func(_ protocol.MemberID, message protocol.Message) bool {
		switch typed := message.(type) {
		case *protocol.Proposal:
			if leader := b.Committee.Leader(typed.Block.View); leader != b.Self {
				b.recordAction("double-vote")
				b.Environment.Send(leader, b.NewVote(protocol.PhasePrepare, typed.Block.ID()))
				b.Environment.Send(leader, b.NewVote(protocol.PhaseCommit, typed.Block.ID()))
			}
		case *protocol.Suspect:
			if typed.View > highestSuspected {
				highestSuspected = typed.View
				b.Environment.Broadcast(b.NewSuspect(typed.View))
			}
		}
		return true
	}}
}

// newFalseVoter replaces its votes with ones for another hash, for a distant sequence or with an
// invalid signature, and acknowledges batches that do not exist.
func newFalseVoter(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		switch typed := message.(type) {
		case *protocol.Vote:
			message = b.falsifyVote(typed)
		case *protocol.CheckpointVote:
			checkpoint := typed.Checkpoint
			checkpoint.Root[0]++
			if b.random.IntN(2) == 0 {
				checkpoint.Sequence = protocol.Sequence(b.chooseAbove(uint64(checkpoint.Sequence)))
			}
			message = b.NewCheckpointVote(checkpoint)
		case *protocol.Inventory:
			run := protocol.HeldRun{DigestPrefixes: []uint32{b.random.Uint32()}, First: protocol.LanePosition{
				Origin:   protocol.MemberID(b.random.IntN(b.Committee.MemberCount() + 1)),
				Position: protocol.Position{Incarnation: b.chooseAbove(0), Number: b.chooseAbove(0)},
			}}
			if len(typed.Runs) > 0 && b.random.IntN(2) == 0 {
				run.First = typed.Runs[0].First
			}
			message = &protocol.Inventory{State: protocol.ReceiverState(b.random.IntN(4)), Runs: []protocol.HeldRun{run}}
		}
		forward(to, message)
	}}
}

func (b *Replica) falsifyVote(vote *protocol.Vote) *protocol.Vote {
	block := vote.Block
	switch b.random.IntN(8) {
	case 0:
		invalid := *vote
		invalid.Signature[0]++
		return &invalid
	case 1, 2:
		block.Sequence = protocol.Sequence(b.chooseAbove(uint64(block.Sequence)))
	default:
		block.Hash[0]++
	}
	return b.NewVote(vote.Phase, block)
}

// newFalseClaimer claims genesis in its VIEW-CHANGE, or a distant block with a forged certificate.
func newFalseClaimer(b *Replica) behavior {
	return behavior{send: func(to protocol.MemberID, message protocol.Message, forward sendFunc) {
		if viewChange, ok := message.(*protocol.ViewChange); ok {
			var highest protocol.CertifiedBlock
			if b.random.IntN(3) == 0 {
				highest.Block = (&protocol.Block{View: viewChange.Claim.View - 1, Sequence: 1_000_000_000}).Seal()
				vote := b.NewVote(protocol.PhasePrepare, highest.Block.ID())
				signatures := forgeSignatures(forgeryRelabeled, vote.ReplicaSignature, b.Committee.Quorum())
				highest.Certificate = &protocol.Certificate{Phase: vote.Phase, Block: vote.Block, Signatures: signatures}
			}
			message = b.NewViewChange(viewChange.Claim.View, highest)
		}
		forward(to, message)
	}}
}
