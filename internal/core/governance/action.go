package governance

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// ProposalID is the digest of the request that made a proposal. An approval names nothing else, so with a prefix
// a proposer could replace a reviewed proposal by one that collides with it.
type ProposalID protocol.Hash

func (id ProposalID) String() string { return hex.EncodeToString(id[:]) }

// ParseProposalID is the inverse of ProposalID.String.
func ParseProposalID(text string) (id ProposalID, _ error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return id, fmt.Errorf("proposal ID is %.80q, expected %d hexadecimal digits", text, 2*len(id))
	}
	return ProposalID(decoded), nil
}

// Action is the one instruction of a protocol.RequestGovern. It proposes Change if that is set. Otherwise
// it gives or withdraws the member's approval of Proposal.
type Action struct {
	Change *Change
	// Lifetime is the block time after which the new proposal expires.
	Lifetime     time.Duration
	Proposal     ProposalID
	IsWithdrawal bool
	// Signatures begins with that of the member's replica key, so a client key alone decides nothing. In a
	// rotation those of the new replica key and client keys follow, so no member can take the keys of another.
	// From version 3 on, the new keys of any other change follow with protocol.GetPossessionStatement.
	Signatures []protocol.Signature
	// Authorization is set, from version 5 on, for a vote of a member that has a governance key.
	Authorization *Authorization
}

// Code implements protocol.Codable.
func (a *Action) Code(c *protocol.Codec) {
	protocol.Optional(c, &a.Change)
	protocol.Uint64(c, &a.Lifetime)
	c.Fixed(a.Proposal[:])
	c.Bool(&a.IsWithdrawal)
	codeSignatures(c, &a.Signatures, 1+MaxKeyProofCount)
	if a.Change != nil && a.Change.Kind == KindAddParticipants {
		a.Change.codeTrailingApplicants(c)
	}
	if a.Authorization != nil || c.HasInput() {
		protocol.Pointer(c, &a.Authorization)
	}
}

func codeSignatures(c *protocol.Codec, signatures *[]protocol.Signature, maxCount int) {
	protocol.ListFunc(c, signatures, maxCount, func(signature *protocol.Signature) { c.Fixed(signature[:]) })
}

// existsInVersion reports whether the protocol version of context has the encoding of a decoded action.
func (a *Action) existsInVersion(context Context) bool {
	if !context.hasVersion5() && (a.Change.countApplicants() > 0 || a.Authorization != nil) {
		return false
	}
	return len(a.Signatures) <= 2+maxClientKeyCount || a.hasApplicantProofs(context)
}

func (a *Action) hasApplicantProofs(context Context) bool {
	return context.hasVersion6() && a.Change.countApplicants() > 0
}

// countTokens returns the cost of executing the action, in signature checks.
func (a *Action) countTokens(context Context) int {
	count := 1 + a.Change.countApplicants()/applicantsPerToken
	if !a.hasApplicantProofs(context) {
		count += max(0, len(a.Signatures)-1)
	}
	if a.Authorization != nil {
		count++
	}
	return count
}

// Slot names the request that carries an action. It executes once, so a signed action cannot be replayed.
type Slot struct {
	Key             protocol.KeyID
	Session, Number uint64
}

func (a *Action) getStatement(committee *protocol.Committee, slot Slot) signing.Digest {
	unsigned := *a
	unsigned.Signatures = nil
	return committee.Statement(protocol.TagGovernance, sha256.Sum256(protocol.Encode(&unsigned)), uint64(slot.Key), slot.Session, slot.Number)
}

// Sign sets Signatures.
func (a *Action) Sign(committee *protocol.Committee, slot Slot, signers ...signing.Signer) {
	statement := a.getStatement(committee, slot)
	a.Signatures = nil
	for _, signer := range signers {
		a.Signatures = append(a.Signatures, signer.Sign(statement))
	}
}

func (a *Action) isSignedBy(committee *protocol.Committee, authority signing.PublicKey, statement signing.Digest) bool {
	return len(a.Signatures) > 0 && committee.Verifier.Verify(signing.Check{Key: authority, Digest: statement, Signature: a.Signatures[0]})
}

// hasValidFurtherSignatures checks the signatures that follow that of isSignedBy, apart from key proofs.
func (a *Action) hasValidFurtherSignatures(committee *protocol.Committee, statement signing.Digest) bool {
	further := a.Signatures[1:]
	if a.Change != nil && a.Change.Kind == KindRotate {
		keys := a.Change.ListNewKeys()
		return len(further) == len(keys) && committee.Verifier.Verify(appendKeyChecks(nil, keys, statement, further)...)
	}
	return len(further) == 0 || a.Change != nil && a.Change.NeedsKeyProofs(committee.Version)
}

// decodeAction returns nil if request is malformed in the protocol version of context.
func decodeAction(context Context, request *protocol.Request) *Action {
	action := &Action{}
	instruction, _, _ := protocol.CutItem(request.Payload)
	if protocol.Decode(instruction, action) != nil || !action.existsInVersion(context) {
		return nil
	}
	return action
}

// Refusal says why an action had no effect. Results hold no text, so builds may word it differently.
type Refusal uint8

// The refusals. The values are part of the reply format.
const (
	RefusalNone Refusal = iota
	RefusalMalformed
	RefusalUnauthorized
	RefusalRateLimit
	RefusalNotVoter
	RefusalInvalid
	RefusalProposalLimit
	RefusalOwnChangeLimit
	RefusalUnknownProposal
	RefusalDecided
	RefusalUnprovenKeys
	// RefusalOutOfOrder exists from version 4 on.
	RefusalOutOfOrder
	// RefusalOfflineKey and RefusalStaleVote exist from version 5 on.
	RefusalOfflineKey
	RefusalStaleVote
)

var refusalMessages = map[Refusal]string{
	RefusalMalformed:       "the request is malformed",
	RefusalUnauthorized:    "the request is not signed with the member's current replica key",
	RefusalRateLimit:       "the member sends proposals and approvals too quickly",
	RefusalNotVoter:        "only voters propose and approve",
	RefusalInvalid:         "the change is not valid in the current state",
	RefusalProposalLimit:   fmt.Sprintf("the member has %d open proposals, or %d that admit participants; withdraw one", maxOpenProposals, maxOpenAdmissions),
	RefusalUnknownProposal: "the proposal does not exist, has expired or was closed by a decision on its subject",
	RefusalUnprovenKeys:    "the proposal does not prove that one holder has all of its new keys",
	RefusalOutOfOrder:      "a later action of the member has executed",
	RefusalOfflineKey:      `the vote is not signed with the member's governance key; write it to a file with --prepare, and sign that offline`,
	RefusalStaleVote:       "the signed vote has executed already, has expired, or precedes another vote or epoch; check the proposals, and prepare it again if needed",
	RefusalDecided:         "the proposal is already decided",
	RefusalOwnChangeLimit: fmt.Sprintf("a member may change its own keys and addresses %d times, and then once in %d days; more takes a vote",
		ownChangeBurst, ownChangeInterval/day),
}

// Result is the result of an Action.
type Result struct {
	Refusal  Refusal
	Proposal ProposalID
}

// Code implements protocol.Codable.
func (r *Result) Code(c *protocol.Codec) {
	protocol.Uint8(c, &r.Refusal)
	c.Fixed(r.Proposal[:])
}

// Err returns the refusal in words, or nil.
func (r *Result) Err() error {
	if r.Refusal == RefusalNone {
		return nil
	}
	return fmt.Errorf("%w: %s", ErrRefused, refusalMessages[r.Refusal])
}

// ErrRefused means that an action has executed without effect.
var ErrRefused = errors.New("the cluster refused")
