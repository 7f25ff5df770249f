package sealing

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

// listingLedger answers every query with an empty listing of its revision.
type listingLedger struct {
	Ledger
	epochs               *protocol.Epochs
	revision, queryCount atomic.Uint64
}

func (l *listingLedger) GetEpochs() *protocol.Epochs { return l.epochs }

func (l *listingLedger) QueryAgreedAnswer(context.Context, []byte) ([]byte, error) {
	l.queryCount.Add(1)
	return payment.EncodeBankCodeListing(&payment.BankCodeListing{Revision: l.revision.Load()}), nil
}

func (l *listingLedger) CollectApplicationAnswers(ctx context.Context, query []byte) ([][]byte, error) {
	answer, err := l.QueryAgreedAnswer(ctx, query)
	return [][]byte{answer}, err
}

func TestIdleSealerStopsPollingAndNeverUsesStaleOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ledger := &listingLedger{epochs: protocol.NewEpochs(fixture.NewCommittee(4))}
		sealer := New(Config{Ledger: ledger, IdleTimeout: time.Minute})
		go sealer.WatchOwners(t.Context())
		for _, pause := range []time.Duration{PropagationTime, PropagationTime, time.Minute, time.Hour, PropagationTime} {
			revision := ledger.revision.Add(1)
			time.Sleep(pause)
			table, err := sealer.getOwners(t.Context())
			require.NoError(t, err)
			require.Equal(t, table.revision, revision)
		}
		time.Sleep(2 * time.Minute)
		ledger.queryCount.Store(0)
		time.Sleep(time.Minute)
		require.Equal(t, ledger.queryCount.Load(), 0)
	})
}
