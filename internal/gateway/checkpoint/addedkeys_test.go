package checkpoint

import (
	"crypto/ed25519"
	"testing"

	"mirova.example/viewsync/internal/storage/recordstore"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestSignatureStatesWhetherTheOutboxHasItsAddedKeys(t *testing.T) {
	listNoKeys := func([]byte) ([]string, error) { return nil, nil }
	for _, isFromRelease4 := range []bool{false, true} {
		options := newIndexOptions()
		if !isFromRelease4 {
			options.ListAddedKeys = listNoKeys
		}
		store, err := recordstore.Open(t.Context(), "", options)
		require.NoError(t, err)
		ledger := &memoryLedger{}
		publisher := newPublisher(memoryfs.New(), ledger)
		require.NoError(t, publisher.publishIndex(t, (&testIndex{Store: store}).addRecords(t, 10), true))
		require.NoError(t, store.Close())

		signature := make([]byte, ed25519.SignatureSize)
		require.NoError(t, publisher.Objects.ReadAt(t.Context(), formatSignatureName(ledger.hash), signature, 0))
		release4Options := &ed25519.Options{Context: "viewsync checkpoint manifest"}
		err = ed25519.VerifyWithOptions(getTestKey().Public().(ed25519.PublicKey), ledger.hash[:], signature, release4Options)
		require.Equal(t, err == nil, isFromRelease4)

		options = newIndexOptions()
		options.ListAddedKeys = listNoKeys
		options.Source = publisher.Service
		require.NoError(t, recordstore.Restore("", options, publisher.FindSnapshot(t.Context(), PartOutbox, acceptSnapshot)))
		restored, err := recordstore.Open(t.Context(), "", options)
		require.NoError(t, err)
		require.Equal(t, restored.IsTrusted(), true)
		require.Equal(t, restored.LacksAddedKeys(), isFromRelease4)
		require.NoError(t, restored.Close())
	}
}
