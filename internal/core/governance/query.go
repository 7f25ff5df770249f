package governance

import (
	"fmt"

	"mirova.example/viewsync/internal/protocol"
)

const maxTextSize = 2048

// Query asks for the review of Change, if that is set, or else of Proposal, or of all proposals if that is zero.
// The review of a Change that repeats the latest decision on its subject is that of the decided proposal.
type Query struct {
	Change   *Change
	Proposal ProposalID
	// ListsOfflineKeys asks for OfflineKeys instead of Reviews, from version 5 on. Change must be nil.
	ListsOfflineKeys bool
}

// Code implements protocol.Codable.
func (q *Query) Code(c *protocol.Codec) {
	protocol.Optional(c, &q.Change)
	c.Fixed(q.Proposal[:])
	q.Change.codeTrailingApplicants(c)
	if q.ListsOfflineKeys || c.HasInput() {
		c.Bool(&q.ListsOfflineKeys)
	}
}

// Review is a proposal with what only the replicated state can say about it.
type Review struct {
	Proposal
	// MotionDescription is the application's, for an open motion that is valid. For a promotion that completes a
	// replacement, it names the member that leaves.
	MotionDescription string
	// Problem says why an open proposal is invalid now, or that another proposal has superseded a decided one.
	Problem string
}

// Reviews answers a Query.
type Reviews []Review

// Code implements protocol.Codable.
func (r *Reviews) Code(c *protocol.Codec) {
	protocol.ListFunc(c, (*[]Review)(r), 1<<16, func(review *Review) {
		review.Code(c)
		c.String(&review.MotionDescription, maxTextSize)
		c.String(&review.Problem, maxTextSize)
	})
}

// AnswerQuery answers a query of member.
func (s *State) AnswerQuery(context Context, member protocol.MemberID, query *Query) (reviews Reviews) {
	if query.Change != nil {
		if first := s.findDecision(context, query.Change); first != nil {
			return Reviews{s.newReview(context, first, false)}
		}
		return Reviews{s.newReview(context, &Proposal{Change: *query.Change, Proposer: member, replacement: s.findReplacement(context, query.Change)}, true)}
	}
	for _, proposal := range s.proposals {
		if isNamed := query.Proposal == proposal.ID; isNamed || query.Proposal == (ProposalID{}) {
			// Execution waits for a query, so a listing builds no candidates.
			reviews = append(reviews, s.newReview(context, proposal, isNamed))
		}
	}
	return reviews
}

func (s *State) newReview(context Context, proposal *Proposal, buildsCandidate bool) Review {
	review := Review{Proposal: *proposal}
	if proposal.replacement != nil {
		review.MotionDescription = fmt.Sprintf("That completes a replacement, so member %d is removed.", proposal.replacement.leaver)
	}
	var err error
	switch {
	case proposal.isSuperseded:
		review.Problem = "a later decision may have overridden it"
	case proposal.Stage != StageOpen:
	case proposal.Kind == KindMotion && len(proposal.Words) > 0:
		review.MotionDescription, err = context.Motions.DescribeMotion(proposal.Proposer, proposal.Words)
	case buildsCandidate:
		err = s.validateProposal(context, proposal)
	}
	if err != nil {
		review.MotionDescription, review.Problem = "", err.Error()
	}
	for _, text := range []*string{&review.MotionDescription, &review.Problem} {
		*text = (*text)[:min(len(*text), maxTextSize)]
	}
	return review
}
