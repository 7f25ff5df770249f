package governance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"unicode/utf8"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Stage is how far a proposal has come.
type Stage uint8

// The stages. The values are part of the snapshot format.
const (
	// StageOpen lasts until a quorum has approved.
	StageOpen Stage = iota
	// StageDecided lasts until the epoch with the change begins, which needs a quorum of its voters to be available.
	StageDecided
	// StageJoining follows the admission of a joiner as an observer, and lasts until it is a voter.
	StageJoining
	StageDone
	// StageFailed means that another change has made this one invalid.
	StageFailed
)

func (s Stage) String() string {
	return map[Stage]string{StageOpen: "open", StageDecided: "decided", StageJoining: "joining", StageDone: "done", StageFailed: "failed"}[s]
}

// IsPending reports whether the proposal waits for an epoch change.
func (s Stage) IsPending() bool { return s == StageDecided || s == StageJoining }

// Proposal is a change with its approvals. One that a State holds is immutable.
type Proposal struct {
	ID ProposalID
	Change
	Proposer  protocol.MemberID
	Approvers []protocol.MemberID
	ExpiresAt protocol.Timestamp
	Stage     Stage
	// Joiner is the number of the first member that the change has admitted, or 0.
	Joiner protocol.MemberID
	// IsShared is set once another member has proposed the same change. Proposer can then no longer cancel it.
	IsShared bool
	// isSuperseded is set once a later proposal on its subject is decided. A pending proposal is then no longer a
	// candidate, but fails only when the epoch ends, since replicas may have signed it. State.Code codes this field.
	isSuperseded bool
	// replacement is the one that a KindPromote completes, or nil. State.Code codes this field.
	replacement *replacement
	// applicantProofs holds the unverified key proofs of an open KindAddParticipants, from version 6 on. State.Code codes this field.
	applicantProofs []protocol.Signature
	// candidate caches NewCandidate for a pending proposal. It may be that of an earlier epoch.
	candidate *protocol.Candidate
}

// Code implements protocol.Codable.
func (p *Proposal) Code(c *protocol.Codec) {
	c.Fixed(p.ID[:])
	p.Change.Code(c)
	protocol.Uint16(c, &p.Proposer)
	protocol.ListFunc(c, &p.Approvers, protocol.MaxReplicas, func(member *protocol.MemberID) { protocol.Uint16(c, member) })
	protocol.Uint64(c, &p.ExpiresAt)
	protocol.Uint8(c, &p.Stage)
	protocol.Uint16(c, &p.Joiner)
	c.Bool(&p.IsShared)
	p.codeApplicants(c)
}

func (p *Proposal) clone() *Proposal {
	cloned := *p
	cloned.Approvers = slices.Clone(p.Approvers)
	return &cloned
}

func (p *Proposal) removeApprover(member protocol.MemberID) {
	p.Approvers = slices.DeleteFunc(p.Approvers, func(approver protocol.MemberID) bool { return approver == member })
}

// NewCandidate returns the epoch that the proposal's next step makes of current, or why there is none.
// The change is not a motion.
func (p *Proposal) NewCandidate(current *protocol.Configuration) (*protocol.Candidate, error) {
	candidate := &protocol.Candidate{Next: current.NewSuccessor()}
	if err := p.editCandidate(candidate); err != nil {
		return nil, err
	}
	return candidate, current.ValidateSuccessor(&candidate.Next)
}

func (p *Proposal) editCandidate(candidate *protocol.Candidate) error {
	next := &candidate.Next
	switch {
	case p.Stage == StageJoining:
		if p.Kind == KindReplace {
			retireMember(next, p.Member)
		}
		return promoteObserver(candidate, p.Joiner)
	case p.Kind == KindAdd || p.Kind == KindAddObserver:
		return p.admitObserver(next)
	case p.Kind == KindParameter:
		return setParameter(next, p.Words)
	case !next.IsActive(p.Member):
		return fmt.Errorf("member %d does not exist or has left the cluster", p.Member)
	}
	switch p.Kind {
	case KindReplace:
		return p.admitObserver(next)
	case KindRemove:
		retireMember(next, p.Member)
		return nil
	case KindPromote:
		if p.replacement != nil {
			retireMember(next, p.replacement.leaver)
		}
		return promoteObserver(candidate, p.Member)
	case KindSuspend:
		return setKeys(next, p.Member, deriveSuspendedKey(next, p.Member), nil)
	case KindReplaceKeys:
		return errors.Join(setKeys(next, p.Member, p.Entry.ReplicaKey, p.ClientKeys), p.setAddresses(&next.Members[p.Member]))
	case KindRotate:
		// The rest is reserved for changes that a quorum decides.
		if limit := protocol.MaxClientKeys / 2; len(next.ClientKeys) >= limit {
			return fmt.Errorf("the cluster has had %d client keys; from %d on, new keys take a vote", len(next.ClientKeys), limit)
		}
		return setKeys(next, p.Member, p.Entry.ReplicaKey, p.ClientKeys)
	case KindAnnounce:
		return p.setAddresses(&next.Members[p.Member])
	default:
		return fmt.Errorf("change kind %d is unknown", p.Kind)
	}
}

// deriveSuspendedKey returns a hash, whose private half nobody knows. From version 3 on it skips any that is
// already a key, since neither genesis nor version 2 proves that its keys have a holder.
func deriveSuspendedKey(current *protocol.Configuration, member protocol.MemberID) signing.PublicKey {
	key := current.Members[member].ReplicaKey
	for isUsed := true; isUsed; {
		key = sha256.Sum256(key[:])
		isUsed = current.Version >= protocol.Version3 && containsKey(current, &key)
	}
	return key
}

func containsKey(configuration *protocol.Configuration, key *signing.PublicKey) bool {
	for index := range configuration.ClientKeys {
		if signing.IsEqualKey(&configuration.ClientKeys[index].PublicKey, key) {
			return true
		}
	}
	return slices.ContainsFunc(configuration.Members, func(member protocol.Member) bool { return member.ReplicaKey == *key })
}

// The patterns use no Unicode table, which could differ between builds.
var (
	namePattern    = regexp.MustCompile(`^[^\x00-\x1f\x7f-\x9f]+$`)
	addressPattern = regexp.MustCompile(`^([A-Za-z0-9_.-]+|\[[A-Za-z0-9:.%]+\]):[0-9]{1,5}$`)
)

func validateName(name string) error {
	if !namePattern.MatchString(name) || !utf8.ValidString(name) {
		return fmt.Errorf("name is %q, expected text without control characters", name)
	}
	return nil
}

func (h *Change) admitObserver(next *protocol.Configuration) error {
	if err := validateName(h.Entry.Name); err != nil {
		return err
	}
	joiner := protocol.MemberID(len(next.Members))
	next.Members = append(next.Members, protocol.Member{Role: protocol.RoleObserver, Name: h.Entry.Name})
	return errors.Join(setKeys(next, joiner, h.Entry.ReplicaKey, h.ClientKeys), h.setAddresses(&next.Members[joiner]))
}

func (h *Change) setAddresses(member *protocol.Member) error {
	for _, address := range []string{h.Entry.PeerAddress, h.Entry.ClientAddress} {
		if !addressPattern.MatchString(address) {
			return fmt.Errorf("address is %q, expected host:port", address)
		}
	}
	member.PeerAddress, member.ClientAddress = h.Entry.PeerAddress, h.Entry.ClientAddress
	return nil
}

func promoteObserver(candidate *protocol.Candidate, member protocol.MemberID) error {
	entry := &candidate.Next.Members[member]
	if entry.Role != protocol.RoleObserver {
		return fmt.Errorf("member %d is not an observer", member)
	}
	entry.Role, candidate.Joiners = protocol.RoleVoter, []protocol.MemberID{member}
	return nil
}

func retireMember(next *protocol.Configuration, member protocol.MemberID) {
	next.Members[member].Role = protocol.RoleRetired
	retireClientKeys(next, member)
}

func retireClientKeys(next *protocol.Configuration, member protocol.MemberID) {
	for _, key := range next.ListClientKeys(member) {
		next.ClientKeys[key].IsRetired = true
	}
}

func setKeys(next *protocol.Configuration, member protocol.MemberID, replicaKey signing.PublicKey, clientKeys []signing.PublicKey) error {
	if next.Members[member].ReplicaKey == replicaKey {
		return fmt.Errorf("replica key of member %d is not new", member)
	}
	next.Members[member].ReplicaKey = replicaKey
	retireClientKeys(next, member)
	for _, key := range clientKeys {
		next.ClientKeys = append(next.ClientKeys, protocol.ClientKey{Member: member, PublicKey: key})
	}
	return nil
}
