package reconcile

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"mirova.example/viewsync/internal/gateway/outgoingindex"
	"mirova.example/viewsync/internal/testing/require"
)

// The bubble keeps the periodic sync from running before the rotation.
func TestRotationAfterARestoreReportsUnsyncedPaymentsAsSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var keyNumber atomic.Uint32
		r := &Reconciler{Directory: t.TempDir(), ReportDelay: func(error) {}, Logger: slog.New(slog.DiscardHandler), GetKey: func() ed25519.PrivateKey {
			return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(keyNumber.Load())}, ed25519.SeedSize))
		}}
		unsigned, err := outgoingindex.Open(t.Context(), r.Directory, outgoingindex.Identity{}, 100, r.Logger)
		require.NoError(t, err)
		require.NoError(t, errors.Join(unsigned.Commit(nil, outgoingindex.Progress{Cursor: 2}), unsigned.Close()))
		r.Outbox, err = outgoingindex.Open(t.Context(), r.Directory, outgoingindex.Identity{}, 100, r.Logger, outgoingindex.WithKey(r.GetKey))
		require.NoError(t, err)
		defer func() { require.NoError(t, r.Outbox.Close()) }()
		r.Outbox.MarkTrustedUntilRotation(r.GetKey())
		require.NoError(t, r.Outbox.Commit(nil, outgoingindex.Progress{Cursor: 5}))
		keyNumber.Add(1)
		require.ErrorContains(t, r.Reconcile(t.Context(), &State{}), "must read the saved payments of blocks 3 to 5 again")
		require.Equal(t, r.Outbox.GetProgress().Cursor, 2)
	})
}
