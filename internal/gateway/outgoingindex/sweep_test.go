package outgoingindex

import (
	"errors"
	"testing"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/payment"
)

func withFileSystem(fileSystem storage.FileSystem) Option {
	return func(o *Outbox) {
		o.options.FileSystem, o.options.SyncInterval, o.options.ReadErrorTimeout = fileSystem, time.Hour, 0
	}
}

// Lasting read errors may discard the outbox, whose progress must then say so.
func TestOneFailedCallNeverDiscardsTheOutboxOrHidesAPayment(t *testing.T) {
	original, record := memoryfs.New(), newRecord(t, 1, payment.Transfer{ID: "a"})
	o, err := Open(t.Context(), t.TempDir(), testIdentity, 1000, testLogger, withFileSystem(original))
	require.NoError(t, err)
	commitRecords(t, o, record)
	require.NoError(t, o.Close())
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		directory, fileSystem, failedCount := t.TempDir(), original.Clone(), 0
		if o, err := Open(t.Context(), directory, testIdentity, 1000, testLogger, withFileSystem(faultfs.Wrap(fileSystem, fault.CountFailures(&failedCount)))); err == nil {
			for range 2 {
				if found, err := o.Get("a"); err == nil && found[0] == nil && o.GetProgress().Cursor != 0 {
					t.Fatal("the payment is absent")
				}
				if _ = verifyOutbox(t, o); errors.Is(o.GetFailure(), ErrUnusable) {
					_ = o.Reset(t.Context())
				}
			}
			_ = o.Close()
		}
		fileSystem.Crash(uint64(fault.CallIndex))
		o, err := Open(t.Context(), directory, testIdentity, 1000, testLogger, withFileSystem(fileSystem))
		require.NoError(t, err)
		defer o.Close()
		if failedCount <= 1 || o.GetProgress().Cursor != 0 {
			requireRecord(t, o.Get, "a", record)
		}
	})
}
