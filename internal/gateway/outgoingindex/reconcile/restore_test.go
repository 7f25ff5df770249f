package reconcile

import (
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

func TestUnsignedCheckpointIsRefusedIfARetiredKeyCouldProveIt(t *testing.T) {
	for _, isRotated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			committee, key, logger := fixture.NewCommittee(4), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), slog.New(slog.DiscardHandler)
			if committee.ClientKeys = make([]protocol.ClientKey, 1); !isRotated {
				copy(committee.ClientKeys[0].PublicKey[:], key.Public().(ed25519.PublicKey))
			}
			openOutbox := func(directory string) *outgoingindex.Outbox {
				opened, err := outgoingindex.Open(t.Context(), directory, outgoingindex.Identity{}, 100, logger, outgoingindex.WithKey(func() ed25519.PrivateKey { return key }))
				require.NoError(t, err)
				t.Cleanup(func() { _ = opened.Close() })
				return opened
			}
			directory := t.TempDir()
			published := openOutbox(directory)
			require.NoError(t, errors.Join(published.Commit(nil, outgoingindex.Progress{Version1Signature: []byte("unchecked")}), published.Close()))
			snapshot, err := openOutbox(directory).TakeSnapshot()
			require.NoError(t, err)
			defer snapshot.Release()
			snapshot.IsUnsigned = true
			r := &Reconciler{
				Outbox: openOutbox(t.TempDir()), GetKey: func() ed25519.PrivateKey { return key }, ReportDelay: func(error) {}, Logger: logger,
				Reader: query.NewReader(committee, func(ctx context.Context, _ int, _ []byte) ([]byte, error) {
					<-ctx.Done()
					return nil, ctx.Err()
				}, 0),
				FindSnapshot: func(_ context.Context, isUseful func(*recordstore.Snapshot) bool) *recordstore.Snapshot {
					if isUseful(snapshot) {
						return snapshot
					}
					return nil
				},
			}
			err = r.Reconcile(t.Context(), &State{Sequence: 2, keys: map[protocol.KeyID]payment.Result{0: {Version1Sequence: 1}}})
			require.Equal(t, errors.Is(err, ErrRestored), !isRotated)
		})
	}
}
