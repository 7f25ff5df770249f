package signing

import (
	cryptorand "crypto/rand"
	"math/big"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// maxTermCount is the number of terms up to which the library uses Straus's method. Its other method
// cannot use the keys' precomputed tables.
const maxTermCount = 190

// coefficientSize is the size of a uniformly random coefficient: the 128 bits of the Ed25519 paper.
const coefficientSize = 16

var (
	negatedBasepoint = curve.NewExpandedEdwardsPoint(curve.NewEdwardsPoint().Neg(curve.ED25519_BASEPOINT_POINT))
	groupOrder, _    = new(big.Int).SetString("1000000000000000000000000000000014def9dea2f79cd65812631a5cf5d3ed", 16)
	groupPool        = sync.Pool{New: func() any { return new(group) }}
)

// group is a sum of equations, each times a secret random coefficient z. The terms [z·k]A of one key
// add up to one term, as do the terms [z·s]B, so a signature costs little more than its term [z]R.
// Reducing a factor modulo the group order changes the sum by a point of small order, which [8] removes.
type group struct {
	generator rand.ChaCha8

	// fixedPoints are -B and the keys. Their factors are reduced only once, in isValid.
	fixedPoints  []*curve.ExpandedEdwardsPoint
	fixedFactors [maxTermCount]big.Int
	rPoints      []*curve.EdwardsPoint
	rScalars     []*scalar.Scalar

	// The remaining fields are buffers.
	equations             [maxTermCount]equation
	coefficients, reduced [maxTermCount]scalar.Scalar
	z, factor, product    big.Int
}

// verifyGroup verifies as many leading checks as fit in one group, and returns the others.
func (v *ed25519Verifier) verifyGroup(checks []Check) (rest []Check, isValid bool) {
	g := groupPool.Get().(*group)
	defer groupPool.Put(g)
	g.reset()
	// An equation adds a term for R and possibly one for its key.
	for ; len(checks) > 0 && len(g.fixedPoints)+len(g.rPoints)+2 <= maxTermCount; checks = checks[1:] {
		e := &g.equations[len(g.rPoints)]
		if !v.decodeEquation(&checks[0], e) {
			return nil, false
		}
		g.addEquation(e)
	}
	return checks, g.isValid()
}

func (g *group) reset() {
	var seed [32]byte
	cryptorand.Read(seed[:])
	g.generator.Seed(seed)
	g.fixedPoints, g.rPoints, g.rScalars = g.fixedPoints[:0], g.rPoints[:0], g.rScalars[:0]
}

// addEquation overwrites e.s and e.k.
func (g *group) addEquation(e *equation) {
	// One equation needs no random coefficient: if only it is false, so is the sum.
	if len(g.rPoints) == 0 {
		g.z.SetUint64(1)
	} else {
		var random [coefficientSize]byte
		_, _ = g.generator.Read(random[:]) // It is documented never to fail.
		g.z.SetBytes(random[:])
	}
	g.rScalars = append(g.rScalars, setScalar(&g.coefficients[len(g.rPoints)], &g.z))
	g.rPoints = append(g.rPoints, &e.r)
	g.addFixedTerm(negatedBasepoint, e.s[:])
	g.addFixedTerm(e.key.expanded, e.k[:])
}

// addFixedTerm adds [z·factor]point. It reverses factor, which is little-endian.
func (g *group) addFixedTerm(point *curve.ExpandedEdwardsPoint, factor []byte) {
	index := slices.Index(g.fixedPoints, point)
	if index < 0 {
		index, g.fixedPoints = len(g.fixedPoints), append(g.fixedPoints, point)
		g.fixedFactors[index].SetUint64(0)
	}
	slices.Reverse(factor)
	sum := &g.fixedFactors[index]
	sum.Add(sum, g.product.Mul(&g.z, g.factor.SetBytes(factor)))
}

func (g *group) isValid() bool {
	fixedScalars := make([]*scalar.Scalar, 0, maxTermCount)
	for index := range g.fixedPoints {
		g.product.QuoRem(&g.fixedFactors[index], groupOrder, &g.factor)
		fixedScalars = append(fixedScalars, setScalar(&g.reduced[index], &g.factor))
	}
	var sum curve.EdwardsPoint
	sum.ExpandedMultiscalarMulVartime(fixedScalars, g.fixedPoints, g.rScalars[1:], g.rPoints[1:])
	return sum.Add(&sum, g.rPoints[0]).IsSmallOrder()
}

// setScalar sets s to value, which is below 2^255, and returns s.
func setScalar(s *scalar.Scalar, value *big.Int) *scalar.Scalar {
	var encoded [scalar.ScalarSize]byte
	slices.Reverse(value.FillBytes(encoded[:]))
	_, _ = s.SetBits(encoded[:]) // It fails only for another length.
	return s
}
