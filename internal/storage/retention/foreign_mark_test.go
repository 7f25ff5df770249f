package retention_test

import (
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestPruneMarkOfAnotherStoreFreesNoUnarchivedBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const markedThrough = 150
		chain := newLongChain(t)
		replica := chain.StartReplica(t, chain.Steps[:200])
		marked := storage.NewRange(1, markedThrough)
		require.NoError(t, storage.CreateAtomically(replica.Store, "pruned.copy", "pruned", func(file storage.File) error {
			return storage.WritePaced(file, storage.AppendChecksum(0, protocol.Encode(&marked)), 0)
		}, replica.Store.Rename))

		service := startService(t, replica, testKeepBytes)
		advanceTime(2 * time.Minute)
		require.Equal(t, replica.Log.PrunedThrough() >= markedThrough, true)
		service.requireProblems(t, "log_over_limit")
		service.stop()
		_, err := replica.PruneLog(t.Context(), 0)
		require.NoError(t, err)

		require.NoError(t, replica.Log.Close())
		require.NoError(t, replica.Store.Remove("pruned"))
		replica.OpenLog(t)
		service = startService(t, replica, testKeepBytes)
		advanceTime(time.Minute)
		requireHistory(t, chain, service.history, 1, 200)
		service.requireLogWithinLimit(t)
	})
}
