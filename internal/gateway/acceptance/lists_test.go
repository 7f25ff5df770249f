package acceptance

import (
	"fmt"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// newPage returns a last page if cursor is 0.
func newPage(cursor uint64, sequences ...uint64) *payment.ReservationPage {
	page := &payment.ReservationPage{Cursor: payment.Position{Sequence: cursor}, IsLast: cursor == 0}
	for _, sequence := range sequences {
		page.Reservations = append(page.Reservations, payment.Position{Sequence: sequence})
	}
	return page
}

func TestOneFaultyPageDecidesNothing(t *testing.T) {
	for _, correct := range []*payment.ReservationPage{newPage(0), newPage(0, 5, 6), newPage(8, 5, 6)} {
		for _, faulty := range []*payment.ReservationPage{newPage(0, 1, 1), newPage(0, 5), newPage(1, 5, 6), newPage(99, 6, 5, 7)} {
			require.Equal(t, arePagesEquivalent([][]byte{payment.EncodeReservationPage(faulty), payment.EncodeReservationPage(correct)}), false)
			merged, err := mergePages([]*payment.ReservationPage{faulty, correct, correct}, 2)
			require.NoError(t, err)
			require.Equal(t, fmt.Sprint(merged), fmt.Sprint(correct))
		}
		encoded := payment.EncodeReservationPage(correct)
		require.Equal(t, arePagesEquivalent([][]byte{encoded, encoded}), true)
		require.Equal(t, arePagesEquivalent([][]byte{nil, encoded}), false)
	}
}
