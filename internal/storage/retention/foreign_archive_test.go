package retention_test

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

// addForeignFile adds a file to objects whose header names another cluster.
func addForeignFile(t *testing.T, objects archive.ObjectStore, name archive.FileRange) {
	chain := chaintest.NewStandard(t, 2)
	source := chain.StartReplica(t, chain.Steps)
	sourceName := source.ExportAll(t)[0].GetFileName()
	size, err := source.Archive.GetSize(t.Context(), sourceName)
	require.NoError(t, err)
	data := make([]byte, size)
	require.NoError(t, source.Archive.ReadAt(t.Context(), sourceName, data, 0))
	clusterID := chain.Genesis.ClusterID[:]
	header := data[:bytes.Index(data, clusterID)+len(clusterID)]
	header[len(header)-1]++
	copy(data, storage.AppendChecksum(0, slices.Clone(header)))
	require.NoError(t, objects.Replace(t.Context(), name.GetFileName(), data))
}

func TestArchiveOfAnotherClusterIsLeftUnchanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		successor := chain.StartReplica(t, chain.Steps[:200])
		addForeignFile(t, successor.Archive, archive.FileRange{First: 1, Last: 1000})
		names := successor.ArchiveDisk.ListAll()
		_, err := successor.Export(t, math.MaxInt64)
		require.ErrorIs(t, err, archive.ErrForeignArchive)

		service := startService(t, successor, testKeepBytes)
		advanceTime(2 * time.Minute)
		service.requireProblems(t, "archive_failing", "log_over_limit")
		service.stop()
		require.Equal(t, slices.Equal(successor.ArchiveDisk.ListAll(), names), true)

		successor.Archive = archive.NewDirectory(memoryfs.New(), 0)
		service = startService(t, successor, testKeepBytes)
		advanceTime(2 * time.Minute)
		service.requireProblems(t)
		service.requireLogWithinLimit(t)
	})
}

func TestCatalogOfAnotherClusterSurvivesStalledListings(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		successor := chain.StartReplica(t, chain.Steps[:200])
		requireUnchanged := addForeignArchive(t, successor)
		addArchiveStall(t, successor, faultfs.List).isActive.Store(true)
		startService(t, successor, testKeepBytes)
		advanceTime(5 * time.Minute)
		requireUnchanged(t)
	})
}

func TestCatalogOfAnotherClusterSurvivesAChangeOfLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		successor := chain.StartReplica(t, chain.Steps)
		successor.ExportAll(t)
		successor.Archive = archive.NewDirectory(memoryfs.New(), 0)
		requireUnchanged := addForeignArchive(t, successor)
		startService(t, successor, 0)
		advanceTime(2 * time.Minute)
		requireUnchanged(t)
	})
}

func TestCatalogOfAnotherClusterSurvivesIfNoFileShowsTheOwner(t *testing.T) {
	chain, foreignName := chaintest.NewStandard(t, 1), archive.FileRange{First: 1, Last: 1000}.GetFileName()
	for name, changeLocation := range map[string]func(*testing.T, *chaintest.Replica){
		"offline files": func(t *testing.T, r *chaintest.Replica) { require.NoError(t, r.ArchiveDisk.Remove(foreignName)) },
		"damaged headers": func(t *testing.T, r *chaintest.Replica) {
			require.NoError(t, r.ArchiveDisk.EditFile(foreignName, func(data []byte) { data[0] ^= 1 }))
		},
		"files of both clusters": func(t *testing.T, r *chaintest.Replica) { chain.PutFile(t, r.Archive, 2, chain.Steps[:10]) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				successor := chain.StartReplica(t, chain.Steps)
				requireUnchanged := addForeignArchive(t, successor)
				changeLocation(t, successor)
				requireUnchanged(t)
				_, err := successor.Export(t, math.MaxInt64)
				require.ErrorIs(t, err, archive.ErrForeignArchive)
				startService(t, successor, 0)
				advanceTime(time.Minute)
				requireUnchanged(t)
			})
		})
	}
}

// addForeignArchive adds a file and a catalog of another cluster to the location of replica. The result checks that catalog.
func addForeignArchive(t *testing.T, replica *chaintest.Replica) (requireUnchanged func(testing.TB)) {
	name, content := fmt.Sprintf("catalog/%d/ranges", replica.Self), bytes.Repeat([]byte{1}, 100)
	addForeignFile(t, replica.Archive, archive.FileRange{First: 1, Last: 1000})
	require.NoError(t, replica.Archive.Replace(t.Context(), name, content))
	return func(t testing.TB) {
		t.Helper()
		stored := make([]byte, len(content))
		require.NoError(t, replica.Archive.ReadAt(t.Context(), name, stored, 0))
		require.Equal(t, string(stored), string(content))
	}
}

func TestStrayFileOfAnotherClusterStopsNoArchiving(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	first := chain.StartReplica(t, chain.Steps[:30])
	first.ExportAll(t)
	addForeignFile(t, first.Archive, archive.FileRange{First: 1, Last: 1})

	// This replica knows no result chain in the files, so it has verified none when it writes its first.
	second := chain.StartReplica(t, chain.Steps[40:])
	second.Archive = first.Archive
	require.Equal(t, len(second.ExportAll(t)) > 0, true)
}

func TestLocationNamesItsClusterAfterItsFilesHaveGoneOffline(t *testing.T) {
	chain := chaintest.NewStandard(t, 1)
	replica := chain.StartReplica(t, chain.Steps)
	for _, name := range replica.ExportAll(t) {
		require.NoError(t, replica.ArchiveDisk.Remove(name.GetFileName()))
	}
	require.NoError(t, replica.ArchiveDisk.EditFile("catalog/cluster", func(data []byte) {
		content, _ := storage.CutChecksum(0, data)
		content[bytes.Index(content, chain.Genesis.ClusterID[:])]++
		copy(data, storage.AppendChecksum(0, slices.Clone(content)))
	}))
	_, err := replica.Export(t, math.MaxInt64)
	require.ErrorIs(t, err, archive.ErrForeignArchive)
	require.Equal(t, len(replica.ArchiveDisk.ListAll()), 1)
}

func TestClusterKeepsItsOwnLocationWithoutAFileOnline(t *testing.T) {
	flipBit := func(data []byte) { data[len(data)/2] ^= 1 }
	for name, changeLocation := range map[string]func(*chaintest.Chain, *memoryfs.FileSystem) error{
		"earlier release and a retired key": func(chain *chaintest.Chain, disk *memoryfs.FileSystem) error {
			chain.RotateKeys()
			return disk.Remove("catalog/cluster")
		},
		"damaged cluster name": func(_ *chaintest.Chain, disk *memoryfs.FileSystem) error {
			return disk.EditFile("catalog/cluster", flipBit)
		},
		"damaged catalog": func(_ *chaintest.Chain, disk *memoryfs.FileSystem) error {
			return disk.EditFile("catalog/0/ranges", flipBit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			chain := chaintest.NewStandard(t, 1)
			replica := chain.StartReplica(t, chain.Steps)
			files := replica.ExportAll(t)
			require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
			names := replica.ArchiveDisk.ListAll()
			for _, name := range files {
				require.NoError(t, replica.ArchiveDisk.Remove(name.GetFileName()))
			}
			require.NoError(t, changeLocation(chain, replica.ArchiveDisk))
			replica.ExportAll(t)
			require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
			require.Equal(t, fmt.Sprint(replica.ArchiveDisk.ListAll()), fmt.Sprint(names))
			replica.ReplaceDisk(t, nil)
			requireHistory(t, chain, replica.OpenHistory(t), 1, 50)
		})
	}
}
