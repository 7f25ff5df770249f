package storage_test

import (
	"strings"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/knownbug"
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
	knownbug.ExpectFailure(t, "L350", func(t testing.TB) {
		store, _ := openStore(t, diskWithoutSegmentSpace{disk})
		requireHistory(t, store, 81, 100)
	})
}
