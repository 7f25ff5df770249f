package checkpoint

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRotationEndsTheTrustOnlyInARestoredStore(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		var key atomic.Pointer[ed25519.PrivateKey]
		key.Store(new(getTestKey()))
		publisher, options := newPublisher(memoryfs.New(), &memoryLedger{}), newIndexOptions()
		publisher.GetKey = func() ed25519.PrivateKey { return *key.Load() }
		options.GetKey, options.Source = publisher.GetKey, publisher.Service
		openIndex := func() *testIndex {
			store, err := recordstore.Open(t.Context(), "", options)
			require.NoError(t, err)
			t.Cleanup(func() { _ = store.Close() })
			return &testIndex{Store: store, recordCount: 10}
		}
		if require.NoError(t, publisher.publishIndex(t, newTestIndex(t).addRecords(t, 10), true)); isRestored {
			require.NoError(t, recordstore.Restore("", options, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot)))
		}
		// Neither new records nor a restart prove the restored ones.
		require.NoError(t, openIndex().addRecords(t, 10).Close())
		index := openIndex()
		snapshot, err := index.TakeSnapshot()
		require.NoError(t, err)

		key.Store(new(ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize))))
		require.NoError(t, index.Sync())
		_, _ = publisher.PublishRound(t.Context(), [partCount]*Snapshot{{snapshot, 20}}, true) // The previous checkpoint is a defect in both cases.
		snapshot.Release()
		require.Equal(t, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot).IsUnsigned, isRestored)
		_, err = index.Find([]string{"10"})
		require.Equal(t, errors.Is(err, recordstore.ErrUnusable), isRestored)
		require.Equal(t, index.Close() != nil, isRestored)
		require.Equal(t, openIndex().IsTrusted(), !isRestored)
	}
}
