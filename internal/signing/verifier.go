package signing

import (
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// Under ZIP-215, a signature (R, s) by key A is valid if A and R decode to points, canonically or
// not, s is below the group order, and [8](R + [k]A - [s]B) is the identity, where B is the base point
// and k is SHA-512(R, A, message). The measurements behind this file are in journal/signatures.md.

const (
	// Below minGroupSize, the point doublings of a group cost more than it saves.
	minGroupSize = 3
	// maxGroupSize keeps a group's terms, at most two per signature and one for B, within the 190 up to
	// which the library uses Straus's method. Its other method gains nothing from short coefficients.
	maxGroupSize = 94
	// coefficientSize gives an invalid group a probability of 2^-128 to pass.
	coefficientSize = 16
)

var expandedBasepoint = curve.NewExpandedEdwardsPoint(curve.ED25519_BASEPOINT_POINT)

type ed25519Verifier struct {
	// keys maps each valid PublicKey seen to its *verificationKey.
	keys sync.Map
}

// verificationKey holds precomputed multiples of a public key.
type verificationKey struct {
	expanded *curve.ExpandedEdwardsPoint
	// getTable builds 30 KB of multiples when the key is first verified alone.
	getTable func() *curve.EdwardsBasepointTable
}

// NewVerifier returns the Ed25519 Verifier. It keeps tables for every key that it sees, so keys must
// come from a bounded set such as a cluster's configuration.
func NewVerifier() Verifier { return &ed25519Verifier{} }

func (v *ed25519Verifier) Verify(checks ...Check) bool {
	for len(checks) >= minGroupSize {
		groupSize := min(len(checks), maxGroupSize)
		if !v.verifyGroup(checks[:groupSize]) {
			return false
		}
		checks = checks[groupSize:]
	}
	for index := range checks {
		if !v.verifySingle(&checks[index]) {
			return false
		}
	}
	return true
}

// getKey returns nil if publicKey is not a point.
func (v *ed25519Verifier) getKey(publicKey PublicKey) *verificationKey {
	if cached, found := v.keys.Load(publicKey); found {
		return cached.(*verificationKey)
	}
	compressed := curve.CompressedEdwardsY(publicKey)
	point, err := new(curve.EdwardsPoint).SetCompressedY(&compressed)
	if err != nil {
		return nil
	}
	cached, _ := v.keys.LoadOrStore(publicKey, &verificationKey{
		expanded: curve.NewExpandedEdwardsPoint(point),
		getTable: sync.OnceValue(func() *curve.EdwardsBasepointTable { return curve.NewEdwardsBasepointTable(point) }),
	})
	return cached.(*verificationKey)
}

// equation holds the decoded terms of one signature.
type equation struct {
	key  *verificationKey
	r    curve.EdwardsPoint
	s, k scalar.Scalar
}

func (v *ed25519Verifier) decodeEquation(check *Check, e *equation) bool {
	if e.key = v.getKey(check.Key); e.key == nil {
		return false
	}
	if _, err := e.s.SetCanonicalBytes(check.Signature[32:]); err != nil {
		return false
	}
	if _, err := e.r.SetCompressedY((*curve.CompressedEdwardsY)(check.Signature[:32])); err != nil {
		return false
	}
	var message [96]byte
	copy(message[:32], check.Signature[:32])
	copy(message[32:], check.Key[:])
	copy(message[64:], check.Digest[:])
	hash := sha512.Sum512(message[:])
	_, err := e.k.SetBytesModOrderWide(hash[:])
	return err == nil
}

// verifySingle uses tables for both A and B, so it needs almost no point doublings.
func (v *ed25519Verifier) verifySingle(check *Check) bool {
	var e equation
	if !v.decodeEquation(check, &e) {
		return false
	}
	var sum, baseTerm curve.EdwardsPoint
	sum.MulBasepoint(e.key.getTable(), &e.k)
	baseTerm.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, &e.s)
	return sum.Add(&sum, &e.r).Sub(&sum, &baseTerm).IsSmallOrder()
}

// verifyGroup checks the sum of the equations, each times a secret random coefficient z. The terms
// [z·k]A of one key add up to one term, so a signature costs little more than its short term [z]R.
// Reducing z·k modulo the group order changes the sum by a point of small order, which [8] removes.
func (v *ed25519Verifier) verifyGroup(checks []Check) bool {
	equations := make([]equation, len(checks))
	coefficients := make([]scalar.Scalar, len(checks))
	rScalars, rPoints := make([]*scalar.Scalar, len(checks)), make([]*curve.EdwardsPoint, len(checks))
	baseScalar := scalar.New()
	keyScalars, keyPoints := []*scalar.Scalar{baseScalar}, []*curve.ExpandedEdwardsPoint{expandedBasepoint}
	random := make([]byte, coefficientSize*len(checks))
	rand.Read(random)

	for index := range checks {
		e, z := &equations[index], &coefficients[index]
		var coefficient [scalar.ScalarSize]byte
		copy(coefficient[:coefficientSize], random[index*coefficientSize:])
		if _, err := z.SetBits(coefficient[:]); err != nil || !v.decodeEquation(&checks[index], e) {
			return false
		}
		rScalars[index], rPoints[index] = z, &e.r
		baseScalar.Sub(baseScalar, e.s.Mul(&e.s, z))
		e.k.Mul(&e.k, z)
		if keyIndex := slices.Index(keyPoints, e.key.expanded); keyIndex >= 0 {
			keyScalars[keyIndex].Add(keyScalars[keyIndex], &e.k)
		} else {
			keyScalars, keyPoints = append(keyScalars, &e.k), append(keyPoints, e.key.expanded)
		}
	}
	return new(curve.EdwardsPoint).ExpandedMultiscalarMulVartime(keyScalars, keyPoints, rScalars, rPoints).IsSmallOrder()
}
