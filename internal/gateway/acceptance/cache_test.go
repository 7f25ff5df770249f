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

func TestFeedPageWithAnEndingOfAnUnknownTransferNeedsNoHistory(t *testing.T) {
	var cache reservationCache
	unknown, decision := payment.Position{Sequence: 1}, &query.Entry{Sequence: 4, Index: 7, Result: []byte("result")}
	cache.addFeedPage(blockRange{3, 5}, []query.Entry{{Sequence: 4}}, map[payment.Position]*query.Entry{unknown: decision})
	final, missing := cache.searchFinal(unknown, 3)
	require.Equal(t, final == decision && missing == 5, true)
	entry, isKnown := cache.getReserved(payment.Position{Sequence: 4})
	require.Equal(t, entry != nil && isKnown, true)
	_, isKnown = cache.getReserved(unknown)
	require.Equal(t, isKnown, false)
}

func TestEndingFromTheFeedNamesThePayerAndKeepsItsOwnResult(t *testing.T) {
	const payer, payee = 3, 1
	service := &Service{config: Config{Member: payee}, feed: newFeedWindow()}
	reservation := payment.Position{Sequence: 2}
	result := payment.Result{CreditorMember: payee, Decided: payment.Decided{Reservation: reservation, Payer: payer}}
	decision := query.Entry{Sequence: 4, Index: 7, Member: payee, Result: payment.AppendResult(nil, result)}
	service.consumeFeedPage(&query.FeedPage{First: 3, Last: 4, Entries: []query.Entry{decision}})
	clear(decision.Result)
	require.DeepEqual(t, service.cache.getFinal(reservation), &query.Entry{Sequence: 4, Index: 7, Member: payer, Result: payment.AppendResult(nil, result)})
}
