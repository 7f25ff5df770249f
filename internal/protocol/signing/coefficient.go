package signing

import (
	"math/big"
	"math/bits"
	"math/rand/v2"
)

// A multiscalar multiplication costs one point addition for each nonzero digit of a scalar's
// non-adjacent form (NAF) of width 5. A uniform 128-bit coefficient has 21 such digits. A coefficient
// with 15 digits at random positions is as hard to guess:
//
//   - The digits are odd, from -15 to 15, and at least nafWidth bits apart. An integer has only one such
//     form, so there are C(192, 15)·16^15 different integers, and 2^131 absolute values.
//   - These are positive and below 2^252, so they also differ modulo the group order.
//   - If an equation is false, at most one value of its coefficient makes the sum of a group hold.
const (
	nafWidth      = 5
	nafDigitCount = 15
	nafSlotCount  = 192
)

// coefficientSampler draws coefficients. Its integers are only buffers.
type coefficientSampler struct {
	random             *rand.Rand
	positive, negative big.Int
}

// sampleCoefficient sets z to a uniformly chosen coefficient.
func (c *coefficientSampler) sampleCoefficient(z *big.Int) {
	var slots [nafSlotCount / 64]uint64
	for count := 0; count < nafDigitCount; {
		slot := c.random.Uint64N(nafSlotCount)
		count += int(^slots[slot/64] >> (slot % 64) & 1)
		slots[slot/64] |= 1 << (slot % 64)
	}
	// sums holds the magnitudes of the positive and of the negative digits, big-endian.
	var sums [2][32]byte
	digits, padding := c.random.Uint64(), 0
	for index, word := range slots {
		for ; word != 0; word &= word - 1 {
			position := 64*index + bits.TrailingZeros64(word) + padding
			sum, magnitude := &sums[digits&1], (digits&15|1)<<(position%8)
			sum[31-position/8] |= byte(magnitude)
			sum[30-position/8] |= byte(magnitude >> 8)
			digits, padding = digits>>4, padding+nafWidth-1
		}
	}
	z.Abs(z.Sub(c.positive.SetBytes(sums[0][:]), c.negative.SetBytes(sums[1][:])))
}
