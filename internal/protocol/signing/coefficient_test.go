package signing

import (
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

func TestCoefficientCountExceedsSecurityLevel(t *testing.T) {
	count := new(big.Int).Binomial(nafSlotCount, nafDigitCount)
	if count.Lsh(count, (nafWidth-1)*nafDigitCount-1); count.BitLen() <= 128 {
		t.Fatalf("there are %v coefficients, expected at least 2^128", count)
	}
}

// The library's own recoding must recover evenly distributed slots and digits from the coefficients.
func TestCoefficientsAreSparseAndUniform(t *testing.T) {
	const sampleCount = 50_000
	sampler := coefficientSampler{random: rand.New(rand.NewPCG(1, 1))}
	slotCounts, digitPairCounts := map[int]int{}, map[[2]int8]int{}
	for range sampleCount {
		var z big.Int
		if sampler.sampleCoefficient(&z); z.Sign() <= 0 || z.Cmp(groupOrder) >= 0 {
			t.Fatalf("coefficient %v is not between 0 and the group order", &z)
		}
		var digits []int8
		for position, digit := range setScalar(scalar.New(), &z).NonAdjacentForm(nafWidth) {
			if digit != 0 {
				slotCounts[position-len(digits)*(nafWidth-1)]++
				digits = append(digits, digit)
			}
		}
		if len(digits) != nafDigitCount {
			t.Fatalf("coefficient %v has %d nonzero digits, expected %d", &z, len(digits), nafDigitCount)
		}
		// The highest digit is always positive.
		for index := range nafDigitCount - 2 {
			digitPairCounts[[2]int8(digits[index:])]++
		}
	}
	requireUniform(t, slotCounts, nafSlotCount, sampleCount*nafDigitCount)
	requireUniform(t, digitPairCounts, 16*16, sampleCount*(nafDigitCount-2))
}

func requireUniform[T comparable](t *testing.T, counts map[T]int, valueCount, total int) {
	t.Helper()
	if len(counts) != valueCount {
		t.Fatalf("%d different values, expected %d", len(counts), valueCount)
	}
	for value, count := range counts {
		if expected := total / valueCount; count < expected*9/10 || count > expected*11/10 {
			t.Errorf("%v occurred %d times, expected about %d", value, count, expected)
		}
	}
}

func TestEveryGroupHasNewCoefficients(t *testing.T) {
	first, second := newGroup(), newGroup()
	seen := map[string]bool{}
	for _, g := range []*group{first, second, first} {
		g.reset()
		g.sampler.sampleCoefficient(&g.z)
		seen[g.z.String()] = true
	}
	if len(seen) != 3 {
		t.Fatalf("%d different coefficients, expected 3", len(seen))
	}
}
