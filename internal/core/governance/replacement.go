package governance

import (
	"slices"

	"mirova.example/viewsync/internal/protocol"
)

// replacement is what remains to be done of a KindReplace that has admitted its joiner. From version 4 on it outlasts
// the expiry of that proposal, and a KindPromote of the joiner completes it.
type replacement struct{ joiner, leaver protocol.MemberID }

// Code implements protocol.Codable.
func (r *replacement) Code(c *protocol.Codec) {
	protocol.Uint16(c, &r.joiner)
	protocol.Uint16(c, &r.leaver)
}

// getPendingReplacement returns the replacement that the candidate of p completes, or nil.
func (p *Proposal) getPendingReplacement() *replacement {
	switch {
	case !p.Stage.IsPending() || p.isSuperseded:
		return nil
	case p.Kind == KindReplace && p.Stage == StageJoining:
		return &replacement{p.Joiner, p.Member}
	}
	return p.replacement
}

// retainReplacement records the replacement that expired leaves incomplete, if there is one.
func (s *State) retainReplacement(expired *Proposal) {
	if incomplete := expired.getPendingReplacement(); incomplete != nil {
		s.expiredReplacements = append(slices.Clip(s.expiredReplacements), incomplete)
	}
}

// findReplacement returns the pending or expired replacement that change would complete, or nil.
func (s *State) findReplacement(context Context, change *Change) *replacement {
	if !context.hasVersion4() || change.Kind != KindPromote {
		return nil
	}
	for _, proposal := range s.proposals {
		if pending := proposal.getPendingReplacement(); pending != nil && change.Member == pending.joiner {
			return pending
		}
	}
	for _, expired := range s.expiredReplacements {
		if change.Member == expired.joiner {
			return expired
		}
	}
	return nil
}

// dropReplacements forgets the expired replacements whose joiner or leaver is one of the subjects that a vote has decided.
func (s *State) dropReplacements(subjects []subject) {
	s.expiredReplacements = slices.DeleteFunc(slices.Clone(s.expiredReplacements), func(expired *replacement) bool {
		return slices.Contains(subjects, subject{member: expired.joiner}) || slices.Contains(subjects, subject{member: expired.leaver})
	})
}
