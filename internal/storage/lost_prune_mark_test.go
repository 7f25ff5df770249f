package storage_test

import (
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func TestFreedBlocksAreAGapAfterThePruneMarkIsLost(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		disk := newFormattedDisk(t)
		store, _ := openStore(t, disk)
		commitRange(t, store, 1, 100)
		require.NoError(t, saveSnapshot(store.Snapshots(), 90))
		_, err := store.Prune(80)
		require.NoError(t, err)
		require.NoError(t, store.Close())
		if isDeleted {
			require.NoError(t, disk.Remove("pruned"))
		} else {
			require.NoError(t, disk.EditFile("pruned", func(data []byte) { data[0] ^= 1 }))
		}

		store, _ = openStore(t, disk)
		firstStored := store.ListStoredRanges().Min()
		if firstStored <= 10 || firstStored > 81 {
			t.Fatalf("the first stored sequence is %d, expected 11 to 81", firstStored)
		}
		requireHistory(t, store, firstStored, 100)

		_, err = store.Prune(5)
		require.NoError(t, err)
		disk.Crash(0)
		store, recovery := openStore(t, disk)
		require.Equal(t, recovery.Intact, true)
		requireGap(t, store, 100, 6, firstStored-1)
	}
}
