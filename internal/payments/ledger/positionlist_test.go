package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestPositionListEqualsASortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	getPosition := func(number int) payment.Position {
		return payment.Position{Sequence: uint64(number / 3), Index: uint32(number % 3)}
	}
	var list positionList[int]
	var expected []int
	for next := range 3000 {
		if random.IntN(2) == 0 {
			list.appendValue(getPosition(next), next)
			expected = append(expected, next)
		}
		number := max(0, next+1-random.IntN(20))
		index, exists := slices.BinarySearch(expected, number)
		found := list.findValue(getPosition(number))
		require.Equal(t, found != nil && *found == number, exists)
		var following []int
		for _, value := range list.listValues(getPosition(number)) {
			following = append(following, *value)
		}
		require.Equal(t, slices.Equal(following, expected[index:]), true)
		if exists {
			list.removeValue(getPosition(number))
			expected = slices.Delete(expected, index, index+1)
		}
		if len(expected) > 0 && random.IntN(4) == 0 {
			index = random.IntN(len(expected))
			list.removeValue(getPosition(expected[index]))
			expected = slices.Delete(expected, index, index+1)
		}
		require.Equal(t, list.getLength(), len(expected))
		require.Equal(t, len(list.keys) <= 2*len(expected), true)
	}
}
