package consensus

import (
	"slices"

	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
)

// evidenceList holds the first proof of equivocation against each replica.
type evidenceList []protocol.Equivocation

// Code implements protocol.Codable.
func (l *evidenceList) Code(c *protocol.Codec) {
	protocol.List(c, (*[]protocol.Equivocation)(l), protocol.MaxReplicas)
}

// GetEvidence returns the recorded proofs of equivocation. The caller must not modify them.
func (e *Engine) GetEvidence() []protocol.Equivocation { return e.evidence }

func (e *Engine) hasEvidence(signer protocol.MemberID) bool {
	return slices.ContainsFunc(e.evidence, func(evidence protocol.Equivocation) bool { return evidence.Signer == signer })
}

func (e *Engine) addEvidence(evidence *protocol.Equivocation) {
	if e.hasEvidence(evidence.Signer) {
		return
	}
	e.Mark("equivocation_recorded")
	e.Logger.Error("a replica signed two conflicting statements",
		"signer", evidence.Signer, "view", evidence.Blocks[0].View, "sequence", evidence.Blocks[0].Sequence)
	updated := append(slices.Clip(e.evidence), *evidence)
	e.evidence = updated
	e.log.SetRegister(groupcommit.RegisterEvidence, &updated)
}

// recordProposalEquivocation takes two verified proposals and relays both, so that every replica gets
// the proof and suspects the view.
func (e *Engine) recordProposalEquivocation(first, second *protocol.Proposal) {
	e.view.isLeaderFaulty = true
	e.Broadcast(first)
	e.Broadcast(second)
	e.addEvidence(&protocol.Equivocation{
		Tag: protocol.TagProposal, Signer: first.Signer,
		Blocks:     [2]protocol.BlockID{first.Block.ID(), second.Block.ID()},
		Signatures: [2]protocol.Signature{first.Signature, second.Signature},
	})
}

// relayConflictingProposal sends this replica's proposal to the replicas that certified another one.
func (e *Engine) relayConflictingProposal(certified protocol.BlockID) {
	if entry := e.view.proposals[certified.Sequence]; entry != nil && entry.Block.View == certified.View && entry.Block.Hash != certified.Hash {
		e.Broadcast(entry.proposal)
	}
}

// recordVoteEquivocation takes two unverified votes of one signer, phase, view and sequence.
func (e *Engine) recordVoteEquivocation(first, second *protocol.Vote) {
	if first.Block == second.Block || e.hasEvidence(first.Signer) {
		return
	}
	evidence := &protocol.Equivocation{
		Tag: protocol.Tag(first.Phase), Signer: first.Signer,
		Blocks:     [2]protocol.BlockID{first.Block, second.Block},
		Signatures: [2]protocol.Signature{first.Signature, second.Signature},
	}
	e.Verify(first.Signer, func() error { return e.Committee.VerifyEquivocation(evidence) }, func() { e.addEvidence(evidence) })
}
