package signing

import (
	"crypto/sha512"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Under ZIP-215, a signature (R, s) by key A is valid if A and R decode to points, canonically or
// not, s is below the group order, and [8](R + [k]A - [s]B) is the identity, where B is the base point
// and k is SHA-512(R, A, message). The measurements behind this file are in journal/signatures.md.

// Below minGroupSize, the point doublings of a group cost more than it saves.
const minGroupSize = 3

type ed25519Verifier struct {
	// keys maps each valid PublicKey seen to its *verificationKey.
	keys sync.Map
}

// verificationKey holds precomputed multiples of a public key.
type verificationKey struct {
	expanded *curve.ExpandedEdwardsPoint
	// getTable builds 30 KB of multiples when the key is first verified alone. It is nil for an unlisted key.
	getTable func() *curve.EdwardsBasepointTable
}

// NewVerifier returns the Ed25519 Verifier. It keeps tables for every key without Check.IsKeyUnlisted.
func NewVerifier() Verifier { return &ed25519Verifier{} }

func (v *ed25519Verifier) Verify(checks ...Check) bool {
	for len(checks) >= minGroupSize {
		var isValid bool
		if checks, isValid = v.verifyGroup(checks); !isValid {
			return false
		}
	}
	for index := range checks {
		if !v.verifySingle(&checks[index]) {
			return false
		}
	}
	return true
}

// getKey returns nil if publicKey is not a point.
func (v *ed25519Verifier) getKey(publicKey PublicKey, isUnlisted bool) *verificationKey {
	if cached, found := v.keys.Load(publicKey); found {
		return cached.(*verificationKey)
	}
	compressed := curve.CompressedEdwardsY(publicKey)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&compressed)
	if err != nil {
		return nil
	}
	if isUnlisted {
		return &verificationKey{expanded: curve.NewExpandedEdwardsPoint(point)}
	}
	cached, _ := v.keys.LoadOrStore(publicKey, &verificationKey{
		expanded: curve.NewExpandedEdwardsPoint(point),
		getTable: sync.OnceValue(func() *curve.EdwardsBasepointTable { return curve.NewEdwardsBasepointTable(point) }),
	})
	return cached.(*verificationKey)
}

// equation holds the decoded terms of one signature.
type equation struct {
	key *verificationKey
	r   curve.EdwardsPoint
	// s and k are little-endian, and k is not reduced.
	s [scalar.ScalarSize]byte
	k [sha512.Size]byte
}

func (v *ed25519Verifier) decodeEquation(check *Check, e *equation) bool {
	e.key, e.s = v.getKey(check.Key, check.IsKeyUnlisted), [scalar.ScalarSize]byte(check.Signature[32:])
	if e.key == nil || !scalar.ScMinimalVartime(e.s[:]) {
		return false
	}
	if _, err := e.r.SetCompressedY((*curve.CompressedEdwardsY)(check.Signature[:32])); err != nil {
		return false
	}
	var message [96]byte
	copy(message[:32], check.Signature[:32])
	copy(message[32:], check.Key[:])
	copy(message[64:], check.Digest[:])
	e.k = sha512.Sum512(message[:])
	return true
}

// verifySingle uses tables for both A and B, so it needs almost no point doublings.
func (v *ed25519Verifier) verifySingle(check *Check) bool {
	if check.IsKeyUnlisted {
		_, isValid := v.verifyGroup([]Check{*check})
		return isValid
	}
	var e equation
	if !v.decodeEquation(check, &e) {
		return false
	}
	// The conversions fail only for an input of another length.
	var s, k scalar.Scalar
	_, _ = s.SetBits(e.s[:])
	_, _ = k.SetBytesModOrderWide(e.k[:])
	var sum, baseTerm curve.EdwardsPoint
	sum.MulBasepoint(e.key.getTable(), &k)
	baseTerm.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &s)
	return sum.Add(&sum, &e.r).Sub(&sum, &baseTerm).IsSmallOrder()
}
