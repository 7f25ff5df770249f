package governance

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// BeginEpoch records which proposal led from previous to the committee of context, and carries the others
// over to it.
func (s *State) BeginEpoch(context Context, previous *protocol.Committee) {
	committee := context.Committee
	s.proposals = slices.Clone(s.proposals)
	enacted := s.completeStep(previous, committee.Digest())
	// A quorum takes a member's keys because someone else may have signed with them.
	isDistrusted := func(member protocol.MemberID) bool {
		return enacted != nil && enacted.Member == member && (enacted.Kind == KindSuspend || enacted.Kind == KindReplaceKeys)
	}
	s.proposals = slices.DeleteFunc(s.proposals, func(proposal *Proposal) bool {
		return proposal.Stage == StageOpen && !proposal.IsShared && isDistrusted(proposal.Proposer)
	})
	if context.hasVersion3() && previous.Version < protocol.Version3 {
		// Version 2 has recorded neither which proposals a later decision overrode, nor proofs of their keys.
		s.closeProposals(func(proposal *Proposal) bool { return proposal != enacted && !proposal.Stage.IsPending() })
	}
	var approved []ProposalID
	for index, proposal := range s.proposals {
		if proposal.Stage >= StageDone {
			continue
		}
		proposal = proposal.clone()
		s.proposals[index] = proposal
		switch {
		case proposal.Stage == StageOpen:
			proposal.Approvers = slices.DeleteFunc(proposal.Approvers, func(member protocol.MemberID) bool {
				return !committee.IsVoter(member) || isDistrusted(member)
			})
			if len(proposal.Approvers) >= committee.Quorum() {
				approved = append(approved, proposal.ID)
			}
		case !proposal.NeedsVote() && committee.Members[proposal.Member].ReplicaKey != previous.Members[proposal.Member].ReplicaKey,
			proposal.isSuperseded, proposal.validate(context) != nil:
			proposal.Stage = StageFailed
		}
	}
	for _, id := range approved {
		if index := s.findProposal(id); index >= 0 { // An earlier decision may have closed it.
			s.countApprovals(context, s.proposals[index])
		}
	}
	s.updateCandidates(committee)
}

// completeStep advances and returns the proposal whose candidate after previous has digest, if there is one.
// It completes the proposals of a joint candidate, and returns none of them.
func (s *State) completeStep(previous *protocol.Committee, digest protocol.Hash) *Proposal {
	if joint, indexes := s.newJointCandidate(previous); len(indexes) > 0 && joint.Next.Digest() == digest {
		for _, index := range indexes {
			s.proposals[index] = s.proposals[index].clone()
			s.proposals[index].Stage = StageDone
		}
		return nil
	}
	for index, proposal := range s.proposals {
		if !proposal.Stage.IsPending() {
			continue
		}
		if candidate, err := proposal.NewCandidate(&previous.Configuration); err != nil || candidate.Next.Digest() != digest {
			continue
		}
		advanced := proposal.clone()
		advanced.Stage, s.proposals[index] = StageDone, advanced
		if proposal.Stage == StageDecided && (proposal.Kind == KindAdd || proposal.Kind == KindReplace || proposal.Kind == KindAddObserver) {
			if advanced.Joiner = protocol.MemberID(previous.MemberCount()); proposal.Kind != KindAddObserver {
				advanced.Stage = StageJoining
			}
		}
		return advanced
	}
	return nil
}

// newJointCandidate enacts together each member's first pending change that needs no vote, since epochs for
// such changes are spaced in time. It returns their indexes, or none unless there are several.
func (s *State) newJointCandidate(committee *protocol.Committee) (joint *protocol.Candidate, indexes []int) {
	joint = &protocol.Candidate{Next: committee.NewSuccessor(), IsUnilateral: true}
	for index, proposal := range s.proposals {
		if !proposal.Stage.IsPending() || proposal.isSuperseded || proposal.NeedsVote() ||
			joint.Next.Members[proposal.Member] != committee.Members[proposal.Member] {
			continue
		}
		if proposal.editCandidate(joint) != nil {
			return nil, nil
		}
		indexes = append(indexes, index)
	}
	if committee.Version < protocol.Version3 || len(indexes) < 2 || committee.ValidateSuccessor(&joint.Next) != nil {
		return nil, nil
	}
	return joint, indexes
}
