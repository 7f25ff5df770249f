package retention_test

import (
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// failedWriteBackDisk has one file that exists only in the page cache. As on Linux, one sync reports that, and the
// file reads as zeros once its pages are evicted.
type failedWriteBackDisk struct {
	*memoryfs.FileSystem
	name      string
	syncError error
}

type failedWriteBackFile struct {
	storage.File
	disk *failedWriteBackDisk
}

func (d *failedWriteBackDisk) OpenReader(name string) (storage.File, error) {
	file, err := d.FileSystem.OpenReader(name)
	if err == nil && name == d.name {
		file = failedWriteBackFile{file, d}
	}
	return file, err
}

func (f failedWriteBackFile) Sync() (err error) {
	err, f.disk.syncError = f.disk.syncError, nil
	return err
}

func (f failedWriteBackFile) EvictCache() error {
	return f.disk.EditFile(f.disk.name, func(data []byte) { clear(data) })
}

func TestFileThatIsOnlyInThePageCachePermitsNoPrune(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	for _, isInCatalog := range []bool{false, true} {
		replica := chain.StartReplica(t, chain.Steps)
		file := chain.PutFile(t, replica.Archive, 2, chain.Steps)
		if isInCatalog {
			replica.ExportAll(t)
		}
		replica.Archive = archive.NewDirectory(&failedWriteBackDisk{replica.ArchiveDisk, file.GetFileName(), syscall.ENOSPC}, 0)
		_, err := replica.PruneLog(t.Context(), 0)
		require.ErrorIs(t, err, syscall.ENOSPC)
		_, err = replica.PruneLog(t.Context(), 0)
		require.ErrorIs(t, err, storage.ErrDamaged)
		require.Equal(t, replica.OpenHistory(t).Archive.ListRanges().Count(), 0)
		require.Equal(t, replica.Log.PrunedThrough(), 0)

		replica.ExportAll(t)
		requirePrunedThrough(t, replica, 0, 39, "restart")
		requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
	}
}

func TestFileThatIsOnlyInThePageCacheIsArchivedAgain(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	file := chain.PutFile(t, replica.Archive, 2, chain.Steps)
	replica.Archive = archive.NewDirectory(&failedWriteBackDisk{replica.ArchiveDisk, file.GetFileName(), nil}, 0)
	require.Equal(t, len(replica.ExportAll(t)) > 0, true)
	requireHistory(t, chain, archive.History{Log: chain.StartReplica(t, nil).Log, Archive: replica.OpenHistory(t).Archive}, 1, 50)
}
