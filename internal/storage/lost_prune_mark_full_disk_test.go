package storage_test

import (
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

// diskWithoutSegmentSpace fails the creation of a log segment with ENOSPC.
type diskWithoutSegmentSpace struct{ storage.FileSystem }

func (d diskWithoutSegmentSpace) OpenWriter(name string) (storage.File, error) {
	if strings.HasSuffix(name, ".log.temporary") {
		return nil, syscall.ENOSPC
	}
	return d.FileSystem.OpenWriter(name)
}

func TestStoreWithALostPruneMarkOpensWithoutSpaceForASegment(t *testing.T) {
	disk := newFormattedDisk(t)
	store, _ := openStore(t, disk)
	commitRange(t, store, 1, 100)
	require.NoError(t, saveSnapshot(store.Snapshots(), 90))
	_, err := store.Prune(80)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	store, _ = openStore(t, diskWithoutSegmentSpace{disk})
	require.NoError(t, store.Close())

	require.NoError(t, disk.Remove("pruned"))
	store, _ = openStore(t, diskWithoutSegmentSpace{disk})
	firstStored := store.ListStoredRanges().Min()
	require.Equal(t, firstStored > 10 && firstStored <= 81, true)
	requireHistory(t, store, firstStored, 100)

	// A valid mark keeps the next start from probing, so only the log can restore the gap.
	_, err = store.Prune(5)
	require.NoError(t, err)
	disk.Crash(0)
	store, recovery := openStore(t, diskWithoutSegmentSpace{disk})
	require.Equal(t, recovery.Intact, true)
	requireGap(t, store, 100, 6, firstStored-1)
}
