package reconcile

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/query"
	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

type extentSource struct {
	extents         map[protocol.Hash][]byte
	hasDamageReport bool
}

func (s *extentSource) ReadExtent(_ context.Context, hash protocol.Hash, buffer []byte, offset int64) error {
	copy(buffer, s.extents[hash][offset:])
	return nil
}

func (s *extentSource) ReportDamage(protocol.Hash) { s.hasDamageReport = true }

// openUnsignedOutbox returns an outbox with one payment of protocol version 1.
func openUnsignedOutbox(t *testing.T, source *extentSource) *outgoingindex.Outbox {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	instruction, err := payment.AppendTransfer(nil, payment.Transfer{ID: "p", Debtor: "a", Creditor: "b", Amount: 1})
	require.NoError(t, err)
	opened, err := outgoingindex.Open(t.Context(), directory, outgoingindex.Identity{}, 100, logger)
	require.NoError(t, err)
	records := []*outgoingindex.Record{{Sequence: 1, Instruction: instruction, Result: payment.AppendResult(nil, payment.Result{})}}
	require.NoError(t, errors.Join(opened.Commit(records, outgoingindex.Progress{Version1Signature: []byte("unchecked")}), opened.Close()))
	opened, err = outgoingindex.Open(t.Context(), directory, outgoingindex.Identity{}, 100, logger, outgoingindex.WithSource(source))
	require.NoError(t, err)
	t.Cleanup(func() { _ = opened.Close() })
	return opened
}

func TestCheckpointReplacesIntactRecordsOnlyIfItsOwnAreIntact(t *testing.T) {
	for _, isAltered := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			source, committee := &extentSource{extents: map[protocol.Hash][]byte{}}, fixture.NewCommittee(4)
			committee.ClientKeys = make([]protocol.ClientKey, 1)
			published := openUnsignedOutbox(t, source)
			published.MarkTrusted()
			snapshot, err := published.TakeSnapshot()
			require.NoError(t, err)
			defer snapshot.Release()
			for _, extent := range snapshot.ListExtents() {
				var exported bytes.Buffer
				require.NoError(t, snapshot.ExportExtent(extent, &exported))
				if source.extents[extent.Hash] = exported.Bytes(); isAltered {
					source.extents[extent.Hash][0]++
				}
			}
			r := &Reconciler{
				Outbox: openUnsignedOutbox(t, source), Reader: query.NewReader(committee, nil, 0), ReportDelay: func(error) {}, Logger: slog.New(slog.DiscardHandler),
				GetKey: func() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)) },
			}
			r.FindSnapshot = func(_ context.Context, isUseful func(*recordstore.Snapshot) bool) *recordstore.Snapshot {
				if !isUseful(snapshot) {
					return nil
				}
				return snapshot
			}
			err = r.Reconcile(t.Context(), &State{Sequence: 2, keys: map[protocol.KeyID]payment.Result{0: {Version1Sequence: 1}}})
			require.Equal(t, errors.Is(err, ErrRestored), !isAltered)
			require.Equal(t, source.hasDamageReport, isAltered)
		})
	}
}
