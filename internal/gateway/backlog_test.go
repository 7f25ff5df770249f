package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"mirova.example/viewsync/internal/gateway/acceptance"
	"mirova.example/viewsync/internal/payments/api"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// readWaiting returns the positions of the payments that reader has in the blocks first through last.
func readWaiting(t *testing.T, reader *acceptance.WaitingReader, first, last protocol.Sequence) (positions []api.Position) {
	t.Helper()
	for first <= last {
		entries, next, err := reader.ReadEntries(t.Context(), first, last)
		require.NoError(t, err)
		for _, entry := range entries {
			positions = append(positions, api.Position{Sequence: entry.Sequence, Index: entry.Index})
		}
		first = next
	}
	return positions
}

func TestReturningPayeeReadsItsBacklogConcurrentlyAndOnce(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	expected := reservePayments(payer, payee, 20)
	// The first block is held back until a much later one is read.
	var hasReadLaterBlock atomic.Bool
	cluster.checkBlockRead.Store(new(func(sequence protocol.Sequence) bool {
		if sequence == expected[len(expected)-1].Sequence {
			hasReadLaterBlock.Store(true)
		}
		return sequence != expected[0].Sequence || hasReadLaterBlock.Load()
	}))
	other := startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	for range 2 {
		reader, head, err := other.gateway.acceptance.OpenWaitingReader(t.Context())
		require.NoError(t, err)
		require.DeepEqual(t, readWaiting(t, reader, 1, head), expected)
		cluster.pruneHistory()
	}
}

func TestReturningPayeeGetsItsOldestPaymentsBeforeTheNewestBlockIsRead(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	expected := reservePayments(payer, payee, 70)
	payee.decidePayment(expected[1], true, "")
	expected = append(expected[:1], expected[2:]...)
	cluster.checkBlockRead.Store(new(func(sequence protocol.Sequence) bool { return sequence != expected[len(expected)-1].Sequence }))
	other := startGateway(t, cluster.newGatewayDirectory(1, cluster.directories[2].Settings.Listen.Gateway))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	reader, head, err := other.gateway.acceptance.OpenWaitingReader(ctx)
	require.NoError(t, err)
	entries, next, err := reader.ReadEntries(ctx, 1, head)
	require.NoError(t, err)
	require.Equal(t, len(entries) > 1 && entries[0].Sequence == expected[0].Sequence && entries[1].Sequence == expected[1].Sequence, true)
	cluster.checkBlockRead.Store(nil)
	require.DeepEqual(t, readWaiting(t, reader, next, head), expected[len(entries):])
}

func TestBacklogOmitsAPaymentThatHasBecomeOverdue(t *testing.T) {
	cluster := newScriptedCluster(t)
	payee, payer := cluster.startManualPayee(), cluster.startPayer()
	cluster.withholdInstructions(payment.KindDecision)
	expected := []api.Position{reservePayment(payer, payee, "waiting", longDeadline)}
	reservePayment(payer, payee, "overdue", shortDeadline)
	cluster.followWallClock(0)
	time.Sleep(shortDeadline)
	reader, head, err := payee.gateway.acceptance.OpenWaitingReader(t.Context())
	require.NoError(t, err)
	require.DeepEqual(t, readWaiting(t, reader, 1, head), expected)
}
