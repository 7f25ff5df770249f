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
	if (enacted == nil || !enacted.NeedsVote()) && previous.Version >= protocol.Version3 {
		s.completeJointChanges(previous, committee)
	}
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
		case proposal.replacement != nil && committee.IsVoter(proposal.Member) && !committee.IsActive(proposal.replacement.leaver):
			proposal.Stage = StageDone // The KindReplace that it has superseded has the same candidate.
		case !proposal.NeedsVote() && committee.Members[proposal.Member].ReplicaKey != previous.Members[proposal.Member].ReplicaKey,
			proposal.isSuperseded, s.validateProposal(context, proposal) != nil:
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
func (s *State) completeStep(previous *protocol.Committee, digest protocol.Hash) *Proposal {
	for index, proposal := range s.proposals {
		if !proposal.Stage.IsPending() {
			continue
		}
		if candidate, err := proposal.NewCandidate(&previous.Configuration); err != nil || candidate.Next.Digest() != digest {
			continue
		}
		advanced := proposal.clone()
		advanced.Stage, s.proposals[index] = StageDone, advanced
		if proposal.Stage == StageDecided && proposal.admitsReplica() {
			if advanced.Joiner = protocol.MemberID(previous.MemberCount()); proposal.Kind != KindAddObserver {
				advanced.Stage = StageJoining
			}
		}
		return advanced
	}
	return nil
}

// completeJointChanges completes each member's first pending change that needs no vote, if next has its effect.
// Replicas may have signed any earlier joint candidate, so the digest of the current one would not identify them.
func (s *State) completeJointChanges(previous, next *protocol.Committee) {
	isVisited := make([]bool, previous.MemberCount())
	for index, proposal := range s.proposals {
		if !proposal.Stage.IsPending() || proposal.NeedsVote() || isVisited[proposal.Member] {
			continue
		}
		candidate, err := proposal.NewCandidate(&previous.Configuration)
		isEnacted := err == nil && candidate.Next.Members[proposal.Member] == next.Members[proposal.Member] &&
			slices.EqualFunc(candidate.Next.ListClientKeys(proposal.Member), next.ListClientKeys(proposal.Member), func(proposed, actual protocol.KeyID) bool {
				return candidate.Next.ClientKeys[proposed] == next.ClientKeys[actual]
			})
		if isVisited[proposal.Member] = isEnacted || !proposal.isSuperseded; isEnacted {
			s.proposals[index] = proposal.clone()
			s.proposals[index].Stage = StageDone
		}
	}
}

// newJointCandidate enacts together each member's first pending change that needs no vote, since epochs for
// such changes are spaced in time. It returns nil unless there are several.
func (s *State) newJointCandidate(committee *protocol.Committee) *protocol.Candidate {
	joint := &protocol.Candidate{Next: committee.NewSuccessor(), IsUnilateral: true}
	var members []protocol.MemberID
	for _, proposal := range s.proposals {
		if !proposal.Stage.IsPending() || proposal.isSuperseded || proposal.NeedsVote() || slices.Contains(members, proposal.Member) {
			continue
		}
		if proposal.editCandidate(joint) != nil {
			return nil
		}
		members = append(members, proposal.Member)
	}
	if committee.Version < protocol.Version3 || len(members) < 2 || committee.ValidateSuccessor(&joint.Next) != nil {
		return nil
	}
	return joint
}
