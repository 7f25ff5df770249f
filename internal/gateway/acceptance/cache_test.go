package acceptance

import (
	"math/rand/v2"
	"testing"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestCacheLacksExactlyTheBlocksThatWereNotAdded(t *testing.T) {
	const blockCount = 200
	random := rand.New(rand.NewPCG(1, 2))
	var cache reservationCache
	var isAdded [blockCount + 10]bool
	for pageIndex := range 100 {
		first := protocol.Sequence(1 + random.IntN(blockCount))
		next := first + protocol.Sequence(1+random.IntN(5))
		if pageIndex == 50 {
			cache.current.size = cacheGenerationSize
		}
		cache.addPage(blockRange{first, next}, nil, 0)
		for sequence := first; sequence < next; sequence++ {
			isAdded[sequence] = true
		}
		for sequence := range protocol.Sequence(blockCount) {
			expected := sequence
			for isAdded[expected] {
				expected++
			}
			require.Equal(t, cache.findMissingBlock(sequence), expected)
		}
	}
	require.Equal(t, cache.previous.ranges != nil, true)
}

func TestFeedPageWithAnEndingOfAnUnknownTransferLeavesItsBlockToHistory(t *testing.T) {
	var cache reservationCache
	known, unknown := payment.Position{Sequence: 2}, payment.Position{Sequence: 1}
	cache.addFeedPage(blockRange{2, 3}, []query.Entry{{Sequence: 2, Instruction: []byte("transfer")}}, nil)
	decision := &query.Entry{Sequence: 4, Index: 7, Result: []byte("result")}
	cache.addFeedPage(blockRange{3, 5}, []query.Entry{{Sequence: 4}}, []incomingEnding{{known, 3, decision}, {unknown, 3, decision}})
	require.DeepEqual(t, cache.getFinal(known), &query.Entry{Sequence: 4, Index: 7, Member: 3, Instruction: []byte("transfer"), Result: []byte("result")})
	final, missing := cache.searchFinal(unknown, 2)
	require.Equal(t, final == nil && missing == 4, true)
	_, isKnown := cache.getReserved(payment.Position{Sequence: 4})
	require.Equal(t, isKnown, true)
}
