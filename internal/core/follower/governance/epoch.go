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
			proposal.countApprovals(context)
		case !proposal.NeedsVote() && committee.Members[proposal.Member].ReplicaKey != previous.Members[proposal.Member].ReplicaKey,
			proposal.validate(context) != nil:
			proposal.Stage = StageFailed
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
		if proposal.Stage == StageDecided && (proposal.Kind == KindAdd || proposal.Kind == KindReplace || proposal.Kind == KindAddObserver) {
			if advanced.Joiner = protocol.MemberID(previous.MemberCount()); proposal.Kind != KindAddObserver {
				advanced.Stage = StageJoining
			}
		}
		return advanced
	}
	return nil
}
