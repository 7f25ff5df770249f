package reconcile

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func TestReplicaThatRepeatsAPositionIsNotAskedAgain(t *testing.T) {
	const faultySource, correctSource, paymentCount = 0, 1, 3 * chunkEntryCount
	synctest.Test(t, func(t *testing.T) {
		var pages [2]query.KeyHistory
		var expected outgoingindex.Summary
		instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1})
		require.NoError(t, err)
		genuine := query.Entry{Sequence: 1, Time: 1, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})}
		for forged := genuine; genuine.Index < paymentCount; genuine.Index, forged.Time = genuine.Index+1, forged.Time+1 {
			pages[correctSource].Entries, pages[faultySource].Entries = append(pages[correctSource].Entries, genuine), append(pages[faultySource].Entries, forged)
			expected.AddRecord(convertEntries([]query.Entry{genuine})[0])
		}
		transport := func(_ context.Context, replica int, payload []byte) ([]byte, error) {
			var request query.Request
			if protocol.Decode(payload, &request) != nil || request.Kind != query.KindKeyHistory || replica >= len(pages) {
				return nil, errors.New("the block is pruned")
			}
			return protocol.Encode(&query.Response{Answer: protocol.Encode(&pages[replica])}), nil
		}
		r := &Reconciler{Directory: t.TempDir(), Reader: query.NewReader(fixture.NewCommittee(4), transport, 0), ReportDelay: func(error) {}, Logger: slog.New(slog.DiscardHandler)}
		r.Outbox, err = outgoingindex.Open(t.Context(), r.Directory, r.Identity, 100, r.Logger)
		require.NoError(t, err)
		defer r.Outbox.Close()
		state := &State{
			Sequence: 2, keys: map[protocol.KeyID]payment.Result{0: {LastSequence: 1}},
			partitions: map[payment.Date]payment.Result{0: {PaymentCount: paymentCount, Digest: expected.GetDigest()}},
		}
		ctx, cancel := context.WithTimeout(t.Context(), firstTurnDuration)
		defer cancel()
		require.ErrorIs(t, r.readMissingPayments(ctx, state), errMismatch)
		require.NoError(t, r.readMissingPayments(ctx, state))
		require.Equal(t, r.Outbox.ListSummaries()[0].Count, paymentCount)
	})
}
