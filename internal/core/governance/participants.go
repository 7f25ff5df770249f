package governance

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

const (
	// MaxApplicants bounds the participants that one vote admits.
	MaxApplicants = 500
	// maxOpenAdmissions bounds a voter's open proposals of KindAddParticipants, because every snapshot holds them.
	maxOpenAdmissions = 4
	// applicantsPerToken take as long to validate as one signature.
	applicantsPerToken = 16
	// A participant's attempts to rotate are limited because execution waits for their signature checks.
	rotationAttemptInterval, rotationAttemptBurst = time.Minute, 4
)

// GetParticipants returns the past and present participants. The pointer changes whenever they do.
func (s *State) GetParticipants() *protocol.Participants { return s.participants }

// CodeParticipants codes the participants, of which there may be none.
func (s *State) CodeParticipants(c *protocol.Codec) {
	participants := cmp.Or(s.participants, &protocol.Participants{})
	protocol.Pointer(c, &participants)
	if c.IsDecoding() && len(participants.ListEntries()) > 0 {
		s.participants = participants
	}
	protocol.List(c, &s.participantBudgets, protocol.MaxParticipants)
}

// AdmitParticipants adds applicants, whose keys are new, and returns the number of the first.
func (s *State) AdmitParticipants(context Context, applicants []protocol.Applicant) protocol.MemberID {
	first := len(s.participants.ListEntries())
	s.participants = s.participants.WithApplicants(applicants)
	context.UpdateParticipants(first, first+len(applicants))
	return context.Committee.GetFirstParticipant() + protocol.MemberID(first)
}

// countApplicants accepts a nil change.
func (h *Change) countApplicants() int {
	if h == nil {
		return 0
	}
	return len(h.Applicants)
}

func (h *Change) codeApplicants(c *protocol.Codec) {
	if h.Kind == KindAddParticipants {
		protocol.List(c, &h.Applicants, MaxApplicants)
	}
}

// codeTrailingApplicants ends an encoding that lacked the list before version 5, and so omits an empty one. It accepts a nil change.
func (h *Change) codeTrailingApplicants(c *protocol.Codec) {
	isPresent := h.countApplicants() > 0 || h != nil && c.HasInput()
	if !isPresent {
		return
	}
	h.codeApplicants(c)
	if len(h.Applicants) == 0 {
		c.Fail("a change of kind %d is followed by bytes that hold no applicant", h.Kind)
	}
}

// concernsParticipants reports whether the change takes effect at its decision, without an epoch.
func (h *Change) concernsParticipants(committee *protocol.Committee) bool {
	appliesToAnyMember := h.Kind == KindRemove || h.Kind == KindSuspend || h.Kind == KindReplaceKeys
	return h.Kind == KindAddParticipants || appliesToAnyMember && committee.IsParticipant(h.Member)
}

func (s *State) countOpenAdmissions(proposer protocol.MemberID) (count int) {
	for _, proposal := range s.proposals {
		if proposal.Kind == KindAddParticipants && proposal.Stage == StageOpen && proposal.Proposer == proposer {
			count++
		}
	}
	return count
}

func (s *State) validateParticipantChange(context Context, change *Change) error {
	if change.Kind == KindAddParticipants {
		return s.validateApplicants(context, change.Applicants)
	}
	entries, index := s.participants.ListEntries(), context.Committee.GetParticipantIndex(change.Member)
	switch {
	case index >= len(entries) || entries[index].Status == protocol.ParticipantRemoved:
		return fmt.Errorf("member %d does not exist or has left the cluster", change.Member)
	case change.Kind == KindRemove || change.Kind == KindSuspend:
		return nil
	case len(change.ClientKeys) != protocol.KeysPerParticipant:
		return fmt.Errorf("the change has %d client keys, expected %d", len(change.ClientKeys), protocol.KeysPerParticipant)
	case len(entries[index].Generations) == protocol.MaxKeyGenerations:
		return fmt.Errorf("member %d has had %d sets of keys, which is the limit", change.Member, protocol.MaxKeyGenerations)
	}
	return s.checkNewKeys(context.Committee, change.ListNewKeys())
}

func (s *State) validateApplicants(context Context, applicants []protocol.Applicant) error {
	switch count := len(s.participants.ListEntries()); {
	case !context.hasVersion5():
		return fmt.Errorf("the cluster runs protocol version %d, and participants need version %d", context.Committee.Version, protocol.Version5)
	case context.UpdateParticipants == nil:
		return errors.New("the application takes no participants")
	case len(applicants) == 0 || count+len(applicants) > protocol.MaxParticipants:
		return fmt.Errorf("the change admits %d participants, expected 1 to %d", len(applicants), protocol.MaxParticipants-count)
	}
	var keys []signing.PublicKey
	for _, applicant := range applicants {
		if err := validateName(applicant.Name); err != nil {
			return err
		}
		keys = append(keys, applicant.Keys.ListKeys()...)
	}
	return s.checkNewKeys(context.Committee, keys)
}

// checkNewKeys refuses a key that any member has had. Sessions restart with a participant's new keys, so the requests
// of a reused key could execute again.
func (s *State) checkNewKeys(committee *protocol.Committee, keys []signing.PublicKey) error {
	isNew := make(map[signing.PublicKey]bool, len(keys))
	for _, key := range keys {
		if isNew[key] || s.participants.HasHadKey(key) {
			return fmt.Errorf("key %x is repeated, or a participant has had it", key)
		}
		isNew[key] = true
	}
	for _, listed := range committee.ClientKeys {
		if isNew[listed.PublicKey] {
			return fmt.Errorf("key %x belongs to member %d", listed.PublicKey, listed.Member)
		}
	}
	return nil
}

// applyParticipantChange takes a valid change, and returns the number of the first member that it admits, or 0.
func (s *State) applyParticipantChange(context Context, change *Change) protocol.MemberID {
	if change.Kind == KindAddParticipants {
		return s.AdmitParticipants(context, change.Applicants)
	}
	index := context.Committee.GetParticipantIndex(change.Member)
	entry := *s.participants.ListEntries()[index]
	switch change.Kind {
	case KindRemove:
		entry.Status = protocol.ParticipantRemoved
	case KindSuspend:
		entry.Status = protocol.ParticipantSuspended
	default:
		keys := protocol.ParticipantKeys{Authority: change.Entry.ReplicaKey, Clients: [protocol.KeysPerParticipant]signing.PublicKey(change.ClientKeys)}
		entry.Status = protocol.ParticipantActive
		entry.Generations = append(slices.Clip(entry.Generations), keys)
	}
	s.participants = s.participants.WithEntry(index, &entry)
	context.UpdateParticipants(index, index+1)
	return 0
}

// executeRotation executes the only action that a participant may take. The key of request is in force, and action is from decodeAction.
func (s *State) executeRotation(context Context, request *protocol.Request, action *Action) Result {
	switch {
	case action == nil:
		return Result{Refusal: RefusalMalformed}
	case action.Change == nil || action.Change.Kind != KindRotate:
		return Result{Refusal: RefusalNotVoter}
	}
	index, _ := request.Key.LocateParticipant()
	entries := s.participants.ListEntries()
	limit := actionLimit{&s.participantBudgets, index, len(entries), rotationAttemptInterval, rotationAttemptBurst}
	switch refusal := authorizeAction(context, request, action, entries[index].GetLatestKeys().Authority, limit, 1); {
	case refusal != RefusalNone:
		return Result{Refusal: refusal}
	case action.Change.Member != context.Committee.GetKeyOwner(request.Key):
		return Result{Refusal: RefusalUnauthorized}
	case s.validateParticipantChange(context, action.Change) != nil:
		return Result{Refusal: RefusalInvalid}
	case !takeToken(&s.participantBudgets[index].ownChanges, context.Time, ownChangeInterval, ownChangeBurst):
		return Result{Refusal: RefusalOwnChangeLimit}
	}
	s.applyParticipantChange(context, action.Change)
	return Result{Proposal: ProposalID(request.Digest)}
}
