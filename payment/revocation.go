package payment

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"
)

// KindQueryRevocations is only a query. Replicas of v0.5.0 take it for a malformed instruction.
const KindQueryRevocations Kind = 0x26

const revocationPrefix = "revocation-"

// RevocationID stands for a revoked API token of a member's gateways. It is a hash that only they can compute.
type RevocationID [12]byte

// NewRefusal returns the record of the revocation. A caller of a gateway can cause a refusal with its subject, but cannot
// choose a digest. It is dated, because the rebuild of an outbox needs the block of an undated record for ever.
func (id RevocationID) NewRefusal() Refusal {
	subject := Subject{Kind: SubjectPaymentID, Text: revocationPrefix + hex.EncodeToString(id[:])}
	digest := sha256.Sum256([]byte(subject.Text))
	return Refusal{Subject: subject, Reason: ReasonNotAuthorized, Digest: RequestDigest(digest[:]), Date: CurrentDay}
}

// ParseRevocation is the inverse of RevocationID.NewRefusal, and ignores the date.
func ParseRevocation(refusal Refusal) (id RevocationID, isValid bool) {
	digits, hasPrefix := strings.CutPrefix(refusal.Subject.Text, revocationPrefix)
	if !hasPrefix || len(digits) != hex.EncodedLen(len(id)) {
		return id, false
	}
	_, err := hex.Decode(id[:], []byte(digits))
	refusal.Date = CurrentDay
	return id, err == nil && refusal == id.NewRefusal()
}

// AppendQueryRevocations appends a query for the latest revocations that the member has recorded under protocol version 6 or later.
func AppendQueryRevocations(buffer []byte) []byte { return append(buffer, byte(KindQueryRevocations)) }

// IsQueryRevocations reports whether query is from AppendQueryRevocations.
func IsQueryRevocations(query []byte) bool {
	return len(query) == 1 && Kind(query[0]) == KindQueryRevocations
}

// EncodeRevocations returns the response to AppendQueryRevocations.
func EncodeRevocations(ids []RevocationID) []byte {
	return appendFixedValue([]byte{byte(KindQueryRevocations)}, ids)
}

// DecodeRevocations is the inverse of EncodeRevocations. It returns ErrMalformed for any other data.
func DecodeRevocations(data []byte) ([]RevocationID, error) {
	return decodeFixedList[RevocationID](data, KindQueryRevocations)
}
