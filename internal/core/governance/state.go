// Package governance is the replicated state of the members' votes. It turns signed proposals and approvals
// into motions of the application, and into candidates for the next epoch. It is deterministic.
//
// Each decided proposal is a candidate of its own, and replicas approve all candidates at once. One that
// cannot get a quorum of its voters therefore delays no other. See journal/governance.md.
package governance

import (
	"errors"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

const (
	day = 24 * time.Hour
	// MaxLifetime bounds Action.Lifetime.
	MaxLifetime      = 30 * day
	maxOpenProposals = 32

	// A member's actions are limited because execution waits for their signature checks. From version 3 on,
	// an action takes one token for each signature.
	actionInterval, actionBurst = 20 * time.Millisecond, 128
	// A member's own changes are limited because each adds an epoch proof to every later receipt.
	ownChangeInterval, ownChangeBurst = 30 * day, 8
)

// Motions is the application's side of KindMotion. member proposed the motion or reviews it.
type Motions interface {
	DescribeMotion(member protocol.MemberID, words []string) (string, error)
	ApplyMotion(member protocol.MemberID, words []string)
	// GetMotionSubject depends only on words, which DescribeMotion has accepted.
	GetMotionSubject(words []string) string
}

// Context is the replicated state outside this package.
type Context struct {
	Committee *protocol.Committee
	Time      protocol.Timestamp
	Motions   Motions
	// UpdateParticipants receives the indexes first to end-1 of State.GetParticipants after they have changed. It is nil
	// if the application takes no participants.
	UpdateParticipants func(first, end int)
}

func (c Context) hasVersion3() bool { return c.Committee.Version >= protocol.Version3 }

func (c Context) hasVersion5() bool { return c.Committee.Version >= protocol.Version5 }

func (c Context) hasVersion6() bool { return c.Committee.Version >= protocol.Version6 }

func (c Context) hasVersion4() bool { return c.Committee.Version >= protocol.Version4 }

// State holds the proposals that have not expired. The zero value is the state at genesis. Its methods
// replace slices instead of modifying them, so a copy is a snapshot.
type State struct {
	proposals []*Proposal
	budgets   []budget
	// actionOrder and expiredReplacements are empty before version 4.
	actionOrder         actionOrder
	expiredReplacements []*replacement
	// participants is nil before the first one. participantBudgets has the same indexes, and may be shorter.
	participants       *protocol.Participants
	participantBudgets []budget
	// offlineKeys is empty before version 5.
	offlineKeys OfflineKeys
	// candidates follows from the proposals and the committee. It is nil if there is none.
	candidates *Candidates
}

// Candidates is an immutable list.
type Candidates []*protocol.Candidate

// budget holds the times at which a member's token buckets are full again.
type budget struct{ actions, ownChanges protocol.Timestamp }

// Code implements protocol.Codable.
func (b *budget) Code(c *protocol.Codec) {
	protocol.Uint64(c, &b.actions)
	protocol.Uint64(c, &b.ownChanges)
}

// takeToken reports whether the bucket that is full at fullAt has a token at now, and takes it.
func takeToken(fullAt *protocol.Timestamp, now protocol.Timestamp, interval time.Duration, burst int) bool {
	next := max(*fullAt, now) + protocol.Timestamp(interval)
	if time.Duration(next-now) > time.Duration(burst)*interval {
		return false
	}
	*fullAt = next
	return true
}

// Code codes the state of the epoch of committee, apart from what CodeParticipants and CodeOfflineKeys do.
func (s *State) Code(c *protocol.Codec, committee *protocol.Committee) {
	protocol.ListFunc(c, &s.proposals, 1<<20, func(proposal **Proposal) {
		if protocol.Pointer(c, proposal); committee.Version >= protocol.Version3 {
			c.Bool(&(*proposal).isSuperseded)
		}
		if committee.Version >= protocol.Version4 {
			protocol.Optional(c, &(*proposal).replacement)
		}
		if committee.Version >= protocol.Version6 && (*proposal).Kind == KindAddParticipants {
			codeSignatures(c, &(*proposal).applicantProofs, MaxKeyProofCount)
		}
	})
	protocol.List(c, &s.budgets, protocol.MaxReplicas)
	if committee.Version >= protocol.Version4 {
		s.actionOrder.Code(c)
		protocol.PointerList(c, &s.expiredReplacements, protocol.MaxReplicas)
	}
	if c.IsDecoding() {
		s.updateCandidates(committee)
	}
}

// GetCandidates returns the candidates for the next epoch, or nil. The pointer changes whenever they do.
func (s *State) GetCandidates() *Candidates { return s.candidates }

func (s *State) updateCandidates(committee *protocol.Committee) {
	var candidates Candidates
	s.candidates = nil
	if joint := s.newJointCandidate(committee); joint != nil {
		// Approvals are sent in this order, so it is the first to get its quorum.
		candidates, s.candidates = append(candidates, joint), &candidates
	}
	for _, proposal := range s.proposals {
		if !proposal.Stage.IsPending() || proposal.isSuperseded {
			continue
		}
		// A proposal that lacks its candidate has just been decided, decoded or carried over, so no snapshot holds it.
		if proposal.candidate == nil || proposal.candidate.Next.Epoch != committee.Epoch+1 {
			candidate, err := proposal.NewCandidate(&committee.Configuration)
			if err != nil {
				continue
			}
			candidate.IsUnilateral, proposal.candidate = !proposal.NeedsVote(), candidate
		}
		candidates, s.candidates = append(candidates, proposal.candidate), &candidates
	}
}

// BeginBlock drops the proposals that have expired.
func (s *State) BeginBlock(context Context) {
	hasExpired := func(proposal *Proposal) bool { return proposal.ExpiresAt <= context.Time }
	if !slices.ContainsFunc(s.proposals, hasExpired) {
		return
	}
	for _, proposal := range s.proposals {
		if context.hasVersion4() && hasExpired(proposal) {
			s.retainReplacement(proposal)
		}
	}
	losesCandidate := slices.ContainsFunc(s.proposals, func(proposal *Proposal) bool { return hasExpired(proposal) && proposal.Stage.IsPending() })
	if s.proposals = slices.DeleteFunc(slices.Clone(s.proposals), hasExpired); losesCandidate {
		s.updateCandidates(context.Committee)
	}
}

// ExecuteRequest applies a protocol.RequestGovern that is next in its session.
func (s *State) ExecuteRequest(context Context, request *protocol.Request) Result {
	action := decodeAction(context, request)
	if request.Key.IsParticipant() {
		return s.executeRotation(context, request, action)
	}
	member, tokenCount := context.Committee.ClientKeys[request.Key].Member, 1
	if context.hasVersion3() && action != nil {
		tokenCount = action.countTokens(context)
	}
	limit := actionLimit{&s.budgets, int(member), context.Committee.MemberCount(), actionInterval, actionBurst}
	switch refusal := authorizeAction(context, request, action, context.Committee.Members[member].ReplicaKey, limit, tokenCount); {
	case refusal != RefusalNone:
		return Result{Refusal: refusal}
	case context.hasVersion4() && !s.actionOrder.raiseSession(request.Key, request.Session):
		return Result{Refusal: RefusalOutOfOrder}
	case !context.Committee.IsVoter(member) && (action.Change == nil || action.Change.NeedsVote()):
		return Result{Refusal: RefusalNotVoter}
	}
	switch refusal := s.consumeAuthorization(context, member, action); {
	case refusal != RefusalNone:
		return Result{Refusal: refusal}
	case action.Change == nil:
		return s.setApproval(context, member, action.Proposal, !action.IsWithdrawal)
	case action.Lifetime <= 0 || action.Lifetime > MaxLifetime:
		return Result{Refusal: RefusalMalformed}
	}
	added := &Proposal{
		ID: ProposalID(request.Digest), Change: *action.Change, Proposer: member, ExpiresAt: context.Time + protocol.Timestamp(action.Lifetime),
		replacement: s.findReplacement(context, action.Change),
	}
	if added.NeedsKeyProofs(context.Committee.Version) && !added.acceptKeyProofs(context, action.Signatures[1:]) {
		return Result{Refusal: RefusalUnprovenKeys}
	}
	return s.addProposal(context, added)
}

func (s *State) findProposal(id ProposalID) int {
	return slices.IndexFunc(s.proposals, func(proposal *Proposal) bool { return proposal.ID == id })
}

// addProposal returns an equal decision or approves an equal unfinished proposal, so a repeated command adds nothing.
// A member that proposes first must get no veto by that, through a withdrawal or a short lifetime.
func (s *State) addProposal(context Context, added *Proposal) Result {
	if added.setsOfflineKey(context.Committee.Version) && added.Member == added.Proposer {
		return s.setOwnOfflineKey(context, added)
	}
	if first := s.findDecision(context, &added.Change); first != nil {
		return Result{Proposal: first.ID}
	}
	openCount := 0
	for index, proposal := range s.proposals {
		isOwn, lastsLongEnough := proposal.Proposer == added.Proposer, proposal.ExpiresAt-context.Time >= (added.ExpiresAt-context.Time)/2
		// A promotion of version 3 completes no replacement.
		isEqual := proposal.equals(&added.Change) && (proposal.replacement == nil) == (added.replacement == nil) &&
			slices.Equal(proposal.applicantProofs, added.applicantProofs)
		if proposal.Stage < StageDone && !proposal.isSuperseded && isEqual && (isOwn || added.NeedsVote() && lastsLongEnough) {
			s.proposals = slices.Clone(s.proposals)
			s.proposals[index] = proposal.clone()
			s.proposals[index].IsShared = proposal.IsShared || !isOwn
			return s.setApproval(context, added.Proposer, proposal.ID, true)
		}
		if proposal.Stage == StageOpen && proposal.Proposer == added.Proposer {
			openCount++
		}
	}
	switch {
	case !added.NeedsVote() && added.Member != added.Proposer:
		return Result{Refusal: RefusalUnauthorized}
	case s.validateProposal(context, added) != nil || s.findProposal(added.ID) >= 0:
		return Result{Refusal: RefusalInvalid}
	case added.NeedsVote() && openCount >= maxOpenProposals, added.Kind == KindAddParticipants && s.countOpenAdmissions(added.Proposer) >= maxOpenAdmissions:
		return Result{Refusal: RefusalProposalLimit}
	case !added.NeedsVote() && !takeToken(&s.budgets[added.Proposer].ownChanges, context.Time, ownChangeInterval, ownChangeBurst):
		return Result{Refusal: RefusalOwnChangeLimit}
	}
	s.proposals = append(slices.Clip(s.proposals), added)
	return s.setApproval(context, added.Proposer, added.ID, true)
}

func (h *Change) hasSameEffect(other *Change) bool {
	return h.Kind == other.Kind && h.Member == other.Member && h.Entry == other.Entry &&
		slices.Equal(h.ClientKeys, other.ClientKeys) && slices.Equal(h.Words, other.Words) && slices.Equal(h.Applicants, other.Applicants)
}

func (h *Change) equals(other *Change) bool {
	return h.hasSameEffect(other) && (h.Evidence == other.Evidence || h.Evidence != nil && other.Evidence != nil && *h.Evidence == *other.Evidence)
}

func (s *State) setApproval(context Context, member protocol.MemberID, id ProposalID, isApproved bool) Result {
	index := s.findProposal(id)
	switch {
	case index < 0:
		return Result{Refusal: RefusalUnknownProposal}
	case s.proposals[index].Stage == StageFailed:
		return Result{Refusal: RefusalInvalid}
	case s.proposals[index].Stage != StageOpen && !isApproved:
		return Result{Refusal: RefusalDecided}
	case s.proposals[index].Stage != StageOpen:
		return Result{Proposal: id}
	}
	proposal := s.proposals[index].clone()
	if proposal.removeApprover(member); isApproved {
		proposal.Approvers = append(proposal.Approvers, member)
	}
	s.proposals = slices.Clone(s.proposals)
	if s.proposals[index] = proposal; len(proposal.Approvers) == 0 || !isApproved && member == proposal.Proposer && !proposal.IsShared {
		s.proposals = slices.Delete(s.proposals, index, index+1)
		return Result{Proposal: id}
	}
	if s.countApprovals(context, proposal); proposal.Stage.IsPending() {
		s.updateCandidates(context.Committee)
	}
	return Result{Proposal: id}
}

func (s *State) validateProposal(context Context, p *Proposal) (err error) {
	switch {
	case p.concernsParticipants(context.Committee):
		err = s.validateParticipantChange(context, &p.Change)
	case p.setsOfflineKey(context.Committee.Version):
		err = p.validateOfflineKey(context.Committee)
	case p.Stage != StageJoining && p.admitsReplica() && len(context.Committee.GenesisParticipants) > 0:
		err = errors.New("the participants of genesis have the numbers after the replicas, so this cluster admits no further replica")
	case p.Kind != KindMotion:
		_, err = p.NewCandidate(&context.Committee.Configuration)
	case len(p.Words) == 0:
		err = errors.New("the motion has no words")
	default:
		_, err = context.Motions.DescribeMotion(p.Proposer, p.Words)
	}
	return err
}

// countApprovals decides the open proposal p, which no snapshot holds yet, if it has enough approvals.
func (s *State) countApprovals(context Context, p *Proposal) {
	if p.NeedsVote() && len(p.Approvers) < context.Committee.Quorum() {
		return
	}
	isValid := s.validateProposal(context, p) == nil && p.provesApplicantKeys(context)
	p.applicantProofs = nil
	switch {
	case !isValid:
		p.Stage = StageFailed
		return
	case p.concernsParticipants(context.Committee):
		p.Joiner = s.applyParticipantChange(context, &p.Change)
		p.Stage = StageDone
	case p.Kind == KindOfflineKey:
		s.applyOfflineKey(&p.Change)
		p.Stage = StageDone
	case p.Kind == KindMotion:
		context.Motions.ApplyMotion(p.Proposer, p.Words)
		p.Stage = StageDone
	default:
		p.Stage = StageDecided
	}
	if context.hasVersion3() {
		s.supersedeProposals(context, p)
	}
}
