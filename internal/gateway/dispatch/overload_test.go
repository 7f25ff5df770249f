package dispatch

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestFullQueueRefusesABatchAtTheCostOfOnePayment(t *testing.T) {
	known := newRows(t, "known", 1)
	own := startTerm(t, known)
	addRows(t, own.queue, newRows(t, "waiting", MaxUnresolved))

	countAllocations := func(batchSize int) float64 {
		refused := newRows(t, "refused", batchSize)
		return testing.AllocsPerRun(5, func() {
			_, err := own.Submit(t.Context(), refused, &Attempt{})
			require.ErrorIs(t, err, ErrOverloaded)
		})
	}
	if single, batch := countAllocations(1), countAllocations(10_000); batch > 2*single {
		t.Errorf("refusing a batch takes %v allocations, expected about the %v of one payment", batch, single)
	}
	require.Equal(t, own.queue.getUnresolvedCount(), MaxUnresolved)
	require.Equal(t, len(own.queue.reservations.bySubject[payment.SubjectPaymentID]), MaxUnresolved)
	outcomes, err := own.Submit(t.Context(), known, &Attempt{})
	require.NoError(t, err)
	require.Equal(t, outcomes[0].State, StateRepeated)
}
