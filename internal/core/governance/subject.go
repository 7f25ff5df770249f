package governance

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// subject is what a change decides. Of two changes with a common subject, the later one overrides the earlier.
type subject struct {
	// kind is KindMotion, KindParameter, KindOfflineKey, KindAdd for a joiner's replica key, or 0 for a member.
	kind   Kind
	name   string
	member protocol.MemberID
}

// listSubjects requires that the proposal was valid when it was made.
func (p *Proposal) listSubjects(context Context) (subjects []subject) {
	if p.Joiner != 0 {
		subjects = append(subjects, subject{member: p.Joiner})
	}
	if p.replacement != nil {
		subjects = append(subjects, subject{member: p.replacement.leaver})
	}
	switch p.Kind {
	case KindMotion:
		return append(subjects, subject{kind: p.Kind, name: context.Motions.GetMotionSubject(p.Words)})
	case KindParameter:
		return append(subjects, subject{kind: p.Kind, name: p.Words[0]})
	case KindOfflineKey:
		return append(subjects, subject{kind: p.Kind, member: p.Member})
	case KindAddParticipants:
		return append(subjects, subject{kind: KindAdd, name: string(p.Applicants[0].Keys.Authority[:])})
	case KindAdd, KindAddObserver:
		return append(subjects, subject{kind: KindAdd, name: string(p.Entry.ReplicaKey[:])})
	default:
		return append(subjects, subject{member: p.Member})
	}
}

// supersedeProposals applies the decision of a proposal to the others on its subjects. A change that one member
// decides alone cancels nothing, or that member could veto its suspension.
func (s *State) supersedeProposals(context Context, decided *Proposal) {
	subjects := decided.listSubjects(context)
	if decided.NeedsVote() {
		s.dropReplacements(subjects)
	}
	s.closeProposals(func(other *Proposal) bool {
		return other.ID != decided.ID && (decided.NeedsVote() || other.Stage == StageDone) &&
			slices.ContainsFunc(other.listSubjects(context), func(shared subject) bool { return slices.Contains(subjects, shared) })
	})
}

// closeProposals drops the selected proposals that are open, and marks the others that needed a vote as superseded.
func (s *State) closeProposals(isSelected func(*Proposal) bool) {
	kept := make([]*Proposal, 0, len(s.proposals))
	for _, proposal := range s.proposals {
		if proposal.NeedsVote() && !proposal.isSuperseded && isSelected(proposal) {
			if proposal.Stage == StageOpen {
				continue
			}
			proposal = proposal.clone()
			proposal.isSuperseded = true
		}
		kept = append(kept, proposal)
	}
	s.proposals = kept
}

// findDecision returns the proposal of change if that is the latest decision on its subject, or else nil.
func (s *State) findDecision(context Context, change *Change) *Proposal {
	if !context.hasVersion3() || !change.NeedsVote() {
		return nil
	}
	for _, proposal := range s.proposals {
		if proposal.Stage != StageOpen && proposal.Stage != StageFailed && !proposal.isSuperseded && proposal.hasSameEffect(change) {
			return proposal
		}
	}
	return nil
}
