package consensus

import (
	"mirova.example/viewsync/internal/protocol"
)

// recordProposalEquivocation takes two verified proposals and relays both, so that every replica gets
// the proof and suspects the view.
func (e *Engine) recordProposalEquivocation(first, second *protocol.Proposal) {
	e.view.isLeaderFaulty = true
	e.view.hasEquivocationProof = true
	e.runtime.Broadcast(first)
	e.runtime.Broadcast(second)
	e.evidence.AddProof(&protocol.Equivocation{
		Tag: protocol.TagProposal, Epoch: e.committee.Epoch, Signer: first.Signer,
		Blocks:     [2]protocol.BlockID{first.Block.ID(), second.Block.ID()},
		Signatures: [2]protocol.Signature{first.Signature, second.Signature},
	})
}

// relayConflictingProposal sends this replica's proposal to the replicas that certified another one.
func (e *Engine) relayConflictingProposal(certified protocol.BlockID) {
	if entry := e.view.proposals[certified.Sequence]; entry != nil && entry.Block.View == certified.View && entry.Block.Hash != certified.Hash {
		e.runtime.Broadcast(entry.proposal)
	}
}

// recordVoteEquivocation takes two unverified votes of one signer, phase, view and sequence.
func (e *Engine) recordVoteEquivocation(first, second *protocol.Vote) {
	if first.Block == second.Block || e.evidence.HasProof(first.Signer) {
		return
	}
	evidence := &protocol.Equivocation{
		Tag: protocol.Tag(first.Phase), Epoch: e.committee.Epoch, Signer: first.Signer,
		Blocks:     [2]protocol.BlockID{first.Block, second.Block},
		Signatures: [2]protocol.Signature{first.Signature, second.Signature},
	}
	e.verifier.VerifyStatements(first.Signer, func() error { return e.committee.VerifyEquivocation(evidence) }, func() { e.evidence.AddProof(evidence) })
}
