package dispatch

import (
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// The next close may drop the partition of the ledger's cutoff together with the retained one.
func TestRecordOfTheLedgersCutoffMayHaveExpiredBesideARetainedPartition(t *testing.T) {
	term := NewTerm(t.Context(), Config{DayLength: 24 * time.Hour})
	term.calendar.Store(newCalendar(Floor{}, &payment.Result{Cutoff: 100, Partition: 101, Today: 108}, 1))
	for partition, expected := range map[payment.Date]bool{0: false, 100: true, 101: true, 102: false} {
		require.Equal(t, term.mayHaveExpired(&outgoingindex.Record{Result: payment.AppendResult(nil, payment.Result{Partition: partition})}), expected)
	}
}
