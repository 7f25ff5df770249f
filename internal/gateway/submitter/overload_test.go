package submitter

import (
	"log/slog"
	"strconv"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func newInstructions(t *testing.T, prefix string, count int) []*instruction {
	encoded := make([][]byte, count)
	for index := range encoded {
		var err error
		encoded[index], err = payment.AppendTransfer(nil, payment.Transfer{ID: prefix + strconv.Itoa(index), Debtor: "a", Creditor: "b", Amount: 1})
		require.NoError(t, err)
	}
	return decodeInstructions(encoded)
}

func TestFullQueueRefusesABatchAtTheCostOfOnePayment(t *testing.T) {
	opened, err := outgoingindex.Open(t.Context(), t.TempDir(), outgoingindex.Identity{}, 1000, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer opened.Close()
	own, known := newTerm(t.Context(), "", opened, newReadMonitor()), newInstructions(t, "known", 1)
	close(own.ready)
	require.NoError(t, opened.Commit([]*outgoingindex.Record{{Sequence: 1, Time: 1, Instruction: known[0].data, Result: payment.AppendResult(nil, payment.Result{})}}, outgoingindex.Progress{}))
	_, _, err = own.queue.addGroup(newInstructions(t, "waiting", MaxUnresolved), own.queue.fences.getToken(time.Now()), 0)
	require.NoError(t, err)

	countAllocations := func(batchSize int) float64 {
		refused := newInstructions(t, "refused", batchSize)
		return testing.AllocsPerRun(5, func() {
			_, err := own.submitInstructions(t.Context(), refused)
			require.ErrorIs(t, err, ErrOverloaded)
		})
	}
	if single, batch := countAllocations(1), countAllocations(10_000); batch > 2*single {
		t.Errorf("refusing a batch takes %v allocations, expected about the %v of one payment", batch, single)
	}
	require.Equal(t, own.queue.getUnresolvedCount(), MaxUnresolved)
	require.Equal(t, len(own.queue.reservations), MaxUnresolved)
	outcomes, err := own.submitInstructions(t.Context(), known)
	require.NoError(t, err)
	require.Equal(t, outcomes[0].State, StateRepeated)
}
