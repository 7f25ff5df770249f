package protocol

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"mirova.example/viewsync/internal/protocol/signing"
)

// ErrInvalidSignature reports a failed signature check.
var ErrInvalidSignature = errors.New("invalid signature")

// Tag separates the kinds of signed statement.
type Tag uint8

// Statement tags. The values are part of the wire format.
const (
	TagRequest Tag = iota + 1
	TagBatch
	TagProposal
	TagPrepare
	TagCommit
	TagSuspect
	TagClaim
	TagNewView
	TagCheckpoint
	TagCounter
	TagRecovery
	TagReceipt
	TagClockReading
	TagChange
	TagTransientCheckpoint
	TagGovernance
	TagRun
)

// Statement returns the digest that is signed for a statement about hash and numbers. It covers the
// epoch and its protocol version, except for requests, their actions and counters, which stay valid in later epochs.
func (c *Committee) Statement(tag Tag, hash Hash, numbers ...uint64) signing.Digest {
	version, epoch := c.Version, c.Epoch
	if tag == TagRequest || tag == TagRun || tag == TagCounter || tag == TagGovernance {
		version, epoch = Version1, 0
	}
	buffer := make([]byte, 0, 128)
	buffer = append(buffer, byte(version), byte(tag))
	buffer = append(buffer, c.ClusterID[:]...)
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(epoch))
	buffer = append(buffer, hash[:]...)
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return sha256.Sum256(buffer)
}

// Signed is a statement with one replica's signature.
type Signed interface {
	// GetCheck returns the signature check for the statement. The signer must be in the cluster.
	GetCheck(committee *Committee) signing.Check
	GetSigner() MemberID
}

// ReplicaSignature is a signature and its signer.
type ReplicaSignature struct {
	Signer    MemberID
	Signature Signature
}

// Code implements Codable.
func (s *ReplicaSignature) Code(c *Codec) {
	Uint16(c, &s.Signer)
	c.Fixed(s.Signature[:])
}

// GetSigner returns the replica that signed.
func (s *ReplicaSignature) GetSigner() MemberID { return s.Signer }

func (s *ReplicaSignature) newCheck(committee *Committee, digest signing.Digest) signing.Check {
	return signing.Check{Key: committee.Members[s.Signer].ReplicaKey, Digest: digest, Signature: s.Signature}
}

// Identity signs statements as one replica.
type Identity struct {
	Committee *Committee
	Self      MemberID
	// Signer is nil if this replica does not hold the member's key of the epoch.
	Signer signing.Signer
}

// IsActive reports whether the replica can sign as a voter or observer.
func (i *Identity) IsActive() bool { return i.Signer != nil && i.Committee.IsActive(i.Self) }

// IsVoter reports whether the replica can sign as a voter.
func (i *Identity) IsVoter() bool { return i.Signer != nil && i.Committee.IsVoter(i.Self) }

// SignStatement signs a digest from Committee.Statement.
func (i *Identity) SignStatement(digest signing.Digest) ReplicaSignature {
	return ReplicaSignature{Signer: i.Self, Signature: i.Signer.Sign(digest)}
}

// VerifySigned checks one statement of a voter or observer.
func (c *Committee) VerifySigned(statement Signed) error {
	if !c.IsActive(statement.GetSigner()) {
		return fmt.Errorf("signer %d is not an active member of epoch %d", statement.GetSigner(), c.Epoch)
	}
	return c.verifyChecks(statement.GetCheck(c))
}

// VerifySignatures checks that at least minimum voters, in ascending order, signed digest.
func (c *Committee) VerifySignatures(digest signing.Digest, signatures []ReplicaSignature, minimum int) error {
	return verifySet(c, signatures, minimum, func(s *ReplicaSignature) signing.Check { return s.newCheck(c, digest) })
}

func (c *Committee) verifyChecks(checks ...signing.Check) error {
	if !c.Verifier.Verify(checks...) {
		return ErrInvalidSignature
	}
	return nil
}

type signerPointer[T any] interface {
	*T
	GetSigner() MemberID
}

// verifySet checks that statements come from at least minimum voters in ascending order, which
// rules out a repeated signer, and that their signatures are valid.
func verifySet[T any, P signerPointer[T]](c *Committee, statements []T, minimum int, getCheck func(P) signing.Check) error {
	if len(statements) < minimum {
		return fmt.Errorf("%d signatures, expected at least %d", len(statements), minimum)
	}
	checks := make([]signing.Check, len(statements))
	previous := -1
	for index := range statements {
		statement := P(&statements[index])
		signer := statement.GetSigner()
		if int(signer) <= previous || !c.IsVoter(signer) {
			return fmt.Errorf("signer %d at index %d is repeated, out of order or not a voter", signer, index)
		}
		previous = int(signer)
		checks[index] = getCheck(statement)
	}
	return c.verifyChecks(checks...)
}

// FindInvalid returns a statement that repeats a signer, or else those whose signatures are invalid. The
// signers are members, in ascending order.
func FindInvalid[T Signed](committee *Committee, statements []T) []T {
	checks := make([]signing.Check, len(statements))
	for index, statement := range statements {
		if index > 0 && statement.GetSigner() == statements[index-1].GetSigner() {
			return []T{statement}
		}
		checks[index] = statement.GetCheck(committee)
	}
	if committee.Verifier.Verify(checks...) {
		return nil
	}
	var invalid []T
	for index, statement := range statements {
		if !committee.Verifier.Verify(checks[index]) {
			invalid = append(invalid, statement)
		}
	}
	return invalid
}
