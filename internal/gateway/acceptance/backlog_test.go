package acceptance

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newListPage returns the page of up to pageSize of sequences from start on, as a correct replica cuts it.
func newListPage(sequences []uint64, start payment.Position, pageSize int) *payment.ReservationPage {
	page := &payment.ReservationPage{Cursor: start, IsLast: true}
	for _, sequence := range sequences {
		if position := (payment.Position{Sequence: sequence}); position.Compare(start) >= 0 {
			if page.IsLast = len(page.Reservations) < pageSize; !page.IsLast {
				break
			}
			page.Reservations = append(page.Reservations, position)
			page.Cursor = payment.Position{Sequence: sequence, Index: 1}
		}
	}
	return page
}

func TestFaultyPagesNeitherHideNorInventAWaitingPayment(t *testing.T) {
	const agreementCount, sequenceCount, pageSize = 3, 40, 4
	random := rand.New(rand.NewPCG(1, 2))
	drawSubset := func(sequences []uint64) []uint64 {
		return slices.DeleteFunc(slices.Clone(sequences), func(uint64) bool { return random.IntN(4) == 0 })
	}
	var all []uint64
	for sequence := range uint64(sequenceCount) {
		all = append(all, sequence+1)
	}
	for range 2000 {
		// Each correct replica has ended other payments of waiting.
		waiting := drawSubset(all)
		correct := [][]uint64{drawSubset(waiting), drawSubset(waiting), drawSubset(waiting)}
		var actual []payment.Position
		for start := (payment.Position{Sequence: 1}); start != endOfList; {
			var pages []*payment.ReservationPage
			for _, sequences := range correct {
				pages = append(pages, newListPage(sequences, start, pageSize))
			}
			for range agreementCount - 1 {
				faulty := newPage(random.Uint64N(sequenceCount), drawSubset(drawSubset(all))...)
				pages = append(pages, faulty)
			}
			merged, end, err := mergeWaitingPages(pages, agreementCount, start)
			require.NoError(t, err)
			require.Equal(t, end.Compare(start), 1)
			actual = append(actual, merged...)
			start = end
		}
		require.Equal(t, slices.IsSortedFunc(actual, payment.Position.Compare), true)
		for _, sequence := range all {
			listedCount := 0
			for _, sequences := range correct {
				if slices.Contains(sequences, sequence) {
					listedCount++
				}
			}
			if listedCount == 0 || listedCount == len(correct) {
				require.Equal(t, slices.Contains(actual, payment.Position{Sequence: sequence}), listedCount > 0)
			}
		}
	}
}
