package storage_test

import (
	"testing"

	"mirova.example/viewsync/internal/storage"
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

func TestOutdatedPruneMarkIsDamageThatTheFirstScrubFinds(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 100)
	require.NoError(t, saveSnapshot(store.Snapshots(), 90))
	_, err := store.Prune(20)
	require.NoError(t, err)
	outdated := disk.Clone()
	_, err = store.Prune(80)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	copyFiles(t, disk, outdated, "pruned")

	store, recovery := openStore(t, disk)
	require.Equal(t, recovery.Intact, true)
	_, err = store.ReadBlock(50)
	require.ErrorIs(t, err, storage.ErrDamaged)
	store.Scrub(1, 1)
	require.Equal(t, store.ListGaps(100).Min(), 21)
	store.Scrub(1, 1<<30)
	firstStored := store.ListStoredRanges().Min()
	require.Equal(t, firstStored > 50 && firstStored <= 81, true)
	requireGap(t, store, 100, 21, firstStored-1)
	requireHistory(t, store, firstStored, 100)
}
