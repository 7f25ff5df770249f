package governance

import (
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// Kind says what a Change does, and which of its fields it uses.
type Kind uint8

// The kinds. The values are part of the request format.
const (
	// KindAdd admits Entry with ClientKeys as an observer, and makes it a voter once it has caught up.
	KindAdd Kind = iota + 1
	// KindAddObserver admits Entry with ClientKeys as an observer.
	KindAddObserver
	// KindReplace is KindAdd that retires Member in the epoch in which the joiner becomes a voter.
	KindReplace
	// KindRemove retires Member.
	KindRemove
	// KindPromote makes the observer Member a voter once it has caught up.
	KindPromote
	// KindSuspend retires every key of Member.
	KindSuspend
	// KindReplaceKeys gives Member the keys and addresses of Entry, and ClientKeys.
	KindReplaceKeys
	// KindParameter sets the shared parameter Words[0] to Words[1].
	KindParameter
	// KindMotion passes Words to the application.
	KindMotion
	// KindRotate gives Member the replica key of Entry, and ClientKeys. Member decides it alone.
	KindRotate
	// KindAnnounce gives Member the addresses of Entry. Member decides it alone.
	KindAnnounce
	// KindAddParticipants admits Applicants, from version 5 on. KindRemove, KindSuspend, KindReplaceKeys and KindRotate
	// also apply to a participant.
	KindAddParticipants
	// KindOfflineKey makes the replica key of Entry the governance key of Member, or removes that if it is zero, from
	// version 5 on. Member decides it alone if it is the proposer.
	KindOfflineKey
)

// Limits of a Change.
const (
	MaxWordCount      = 16
	MaxWordSize       = 128
	maxClientKeyCount = 2
)

// Change is what a proposal asks for. It does not name an epoch, so it outlasts unrelated changes.
type Change struct {
	Kind   Kind
	Member protocol.MemberID
	// The role of Entry is ignored.
	Entry      protocol.Member
	ClientKeys []signing.PublicKey
	Words      []string
	// Evidence may back the change. Its reviewers verify it, since that takes the keys of past epochs.
	Evidence *protocol.Equivocation
	// Applicants is coded by codeApplicants.
	Applicants []protocol.Applicant
}

// Code implements protocol.Codable.
func (h *Change) Code(c *protocol.Codec) {
	protocol.Uint8(c, &h.Kind)
	protocol.Uint16(c, &h.Member)
	h.Entry.Code(c)
	protocol.ListFunc(c, &h.ClientKeys, maxClientKeyCount, func(key *signing.PublicKey) { c.Fixed(key[:]) })
	protocol.ListFunc(c, &h.Words, MaxWordCount, func(word *string) { c.String(word, MaxWordSize) })
	protocol.Optional(c, &h.Evidence)
}

// NeedsVote reports whether the change needs the approval of a quorum.
func (h *Change) NeedsVote() bool { return h.Kind != KindRotate && h.Kind != KindAnnounce }

// NeedsKeyProofs reports whether a proposal of the change must carry the signature of
// protocol.GetPossessionStatement by each key of ListKeySets.
func (h *Change) NeedsKeyProofs(version protocol.Version) bool {
	if h.Kind == KindAddParticipants {
		return version >= protocol.Version6
	}
	if h.setsOfflineKey(version) {
		return h.Entry.ReplicaKey != signing.PublicKey{}
	}
	return version >= protocol.Version3 && (h.admitsReplica() || h.Kind == KindReplaceKeys)
}

func (h *Change) admitsReplica() bool {
	return h.Kind == KindAdd || h.Kind == KindAddObserver || h.Kind == KindReplace
}

// ListNewKeys returns the replica key of Entry, and then ClientKeys.
func (h *Change) ListNewKeys() []signing.PublicKey {
	return append([]signing.PublicKey{h.Entry.ReplicaKey}, h.ClientKeys...)
}
