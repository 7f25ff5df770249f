package governance

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// OfflineKey is a member's governance key, without which it casts no vote. See journal/governance-key.md.
type OfflineKey struct {
	// PublicKey is zero if the member has no governance key.
	PublicKey signing.PublicKey
	// VoteCount counts the member's authorized votes under all its governance keys. It is the number of the next one.
	VoteCount uint64
}

// IsSet reports whether the member has a governance key.
func (k OfflineKey) IsSet() bool { return k.PublicKey != signing.PublicKey{} }

// Code implements protocol.Codable.
func (k *OfflineKey) Code(c *protocol.Codec) {
	c.Fixed(k.PublicKey[:])
	protocol.Uint64(c, &k.VoteCount)
}

// OfflineKeys is indexed by member, and may be shorter than the committee.
type OfflineKeys []OfflineKey

// Code implements protocol.Codable.
func (k *OfflineKeys) Code(c *protocol.Codec) {
	protocol.List(c, (*[]OfflineKey)(k), protocol.MaxReplicas)
}

// GetKey returns the key of member, which need not be set.
func (k OfflineKeys) GetKey(member protocol.MemberID) OfflineKey {
	if int(member) >= len(k) {
		return OfflineKey{}
	}
	return k[member]
}

func (k OfflineKeys) withKey(member protocol.MemberID, key OfflineKey) OfflineKeys {
	updated := slices.Concat(k, make(OfflineKeys, max(0, int(member)+1-len(k))))
	updated[member] = key
	return updated
}

// GetOfflineKeys returns the members' governance keys.
func (s *State) GetOfflineKeys() OfflineKeys { return s.offlineKeys }

// CodeOfflineKeys codes the result of GetOfflineKeys.
func (s *State) CodeOfflineKeys(c *protocol.Codec) { s.offlineKeys.Code(c) }

// Authorization is the part of a Vote that an Action carries. The cluster takes the rest from its own state.
type Authorization struct {
	Epoch protocol.Epoch
	// Number is OfflineKey.VoteCount, so that a vote executes once.
	Number uint64
	// ExpiresAt is a block time. It bounds how long a compromised server can withhold the vote.
	ExpiresAt protocol.Timestamp
	Signature protocol.Signature
}

// Code implements protocol.Codable.
func (a *Authorization) Code(c *protocol.Codec) {
	protocol.Uint32(c, &a.Epoch)
	protocol.Uint64(c, &a.Number)
	protocol.Uint64(c, &a.ExpiresAt)
	c.Fixed(a.Signature[:])
}

// Vote is everything that a governance key signs. It holds the whole change even for an approval, since the offline
// machine cannot tell what a proposal ID stands for.
type Vote struct {
	ClusterID protocol.Hash
	Member    protocol.MemberID
	// Proposal has only Change for a new proposal, and also ID and Proposer for an approval or a withdrawal.
	Proposal Proposal
	// Lifetime is that of a new proposal, and otherwise zero.
	Lifetime     time.Duration
	IsWithdrawal bool
	Authorization
}

// Code implements protocol.Codable.
func (v *Vote) Code(c *protocol.Codec) {
	c.Fixed(v.ClusterID[:])
	protocol.Uint16(c, &v.Member)
	c.Fixed(v.Proposal.ID[:])
	protocol.Uint16(c, &v.Proposal.Proposer)
	v.Proposal.Change.Code(c)
	v.Proposal.codeApplicants(c)
	protocol.Uint64(c, &v.Lifetime)
	c.Bool(&v.IsWithdrawal)
	v.Authorization.Code(c)
}

// NewVote returns the vote of member for action, without its Authorization. named is the proposal that action
// approves or withdraws from, and is ignored if action has a change.
func NewVote(clusterID protocol.Hash, member protocol.MemberID, action *Action, named *Proposal) *Vote {
	vote := &Vote{ClusterID: clusterID, Member: member}
	if action.Change != nil {
		vote.Proposal.Change, vote.Lifetime = *action.Change, action.Lifetime
		return vote
	}
	vote.Proposal = Proposal{ID: named.ID, Proposer: named.Proposer, Change: named.Change}
	vote.IsWithdrawal = action.IsWithdrawal
	return vote
}

// IsNewProposal reports whether the vote proposes its change.
func (v *Vote) IsNewProposal() bool { return v.Proposal.ID == ProposalID{} }

// ToAction is the inverse of NewVote.
func (v *Vote) ToAction() *Action {
	action := &Action{Proposal: v.Proposal.ID, Lifetime: v.Lifetime, IsWithdrawal: v.IsWithdrawal, Authorization: &v.Authorization}
	if v.IsNewProposal() {
		action.Change = &v.Proposal.Change
	}
	return action
}

// GetStatement returns the digest that the governance key signs.
func (v *Vote) GetStatement() signing.Digest {
	unsigned := *v
	unsigned.Signature = protocol.Signature{}
	return sha256.Sum256(append([]byte("viewsync governance vote 1\n"), protocol.Encode(&unsigned)...))
}

// consumeAuthorization requires the signature of the governance key of member, if it has one and action is a vote.
func (s *State) consumeAuthorization(context Context, member protocol.MemberID, action *Action) Refusal {
	key := s.offlineKeys.GetKey(member)
	if !key.IsSet() && action.Authorization != nil {
		return RefusalStaleVote // Without a count, the vote could execute twice.
	}
	if !key.IsSet() || action.Change != nil && !action.Change.NeedsVote() {
		return RefusalNone
	}
	var named *Proposal
	if action.Change == nil {
		index := s.findProposal(action.Proposal)
		if index < 0 {
			return RefusalUnknownProposal
		}
		named = s.proposals[index]
	}
	authorization := action.Authorization
	if authorization == nil {
		return RefusalOfflineKey
	}
	if authorization.Epoch != context.Committee.Epoch || authorization.Number != key.VoteCount || authorization.ExpiresAt <= context.Time {
		return RefusalStaleVote
	}
	vote := NewVote(context.Committee.ClusterID, member, action, named)
	vote.Authorization = *authorization
	if !context.Committee.Verifier.Verify(signing.Check{Key: key.PublicKey, Digest: vote.GetStatement(), Signature: vote.Signature, IsKeyUnlisted: true}) {
		return RefusalOfflineKey
	}
	key.VoteCount++
	s.offlineKeys = s.offlineKeys.withKey(member, key)
	return RefusalNone
}

// setsOfflineKey is false before version 5, which does not know the kind.
func (h *Change) setsOfflineKey(version protocol.Version) bool {
	return h.Kind == KindOfflineKey && version >= protocol.Version5
}

func (h *Change) validateOfflineKey(committee *protocol.Committee) error {
	if !committee.IsActive(h.Member) {
		return fmt.Errorf("member %d has no replica or has left the cluster", h.Member)
	}
	if len(h.ClientKeys) > 0 {
		return fmt.Errorf("the change has %d client keys, expected none", len(h.ClientKeys))
	}
	return nil
}

func (s *State) applyOfflineKey(change *Change) {
	key := s.offlineKeys.GetKey(change.Member)
	key.PublicKey = change.Entry.ReplicaKey
	s.offlineKeys = s.offlineKeys.withKey(change.Member, key)
}

// setOwnOfflineKey applies a member's change of its own key at once. Its proposal replaces the earlier decisions on that
// key, which bounds the state. Open proposals stay, or the holder of a stolen key could veto its replacement.
func (s *State) setOwnOfflineKey(context Context, own *Proposal) Result {
	if s.validateProposal(context, own) != nil {
		return Result{Refusal: RefusalInvalid}
	}
	s.applyOfflineKey(&own.Change)
	own.Stage, own.Approvers = StageDone, []protocol.MemberID{own.Proposer}
	s.proposals = slices.DeleteFunc(slices.Clone(s.proposals), func(earlier *Proposal) bool {
		return earlier.Kind == KindOfflineKey && earlier.Member == own.Member && earlier.Stage == StageDone
	})
	s.proposals = append(s.proposals, own)
	return Result{Proposal: own.ID}
}
