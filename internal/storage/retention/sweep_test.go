package retention_test

import (
	"errors"
	"math"
	"testing"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const shortBlockCount = 24

// newShortChain returns three files of history, of which a restart needs the last four blocks.
func newShortChain(t *testing.T) *chaintest.Chain {
	chain := chaintest.New(t, 1, 4)
	for len(chain.Steps) < shortBlockCount {
		if chain.AppendBlock(chain.NewRequest(0, 20)); len(chain.Steps) == shortBlockCount-3 {
			chain.TakeSnapshot(t)
		}
	}
	return chain
}

// runWithFault runs command on a copy of original whose three file systems have fault, and returns the copy
// after a power loss.
func runWithFault(t *testing.T, original *chaintest.Replica, fault *faultfs.Fault, command func(*chaintest.Replica)) *chaintest.Replica {
	replica, catalog := original.Chain.NewReplica(0), original.Catalog.(*memoryfs.FileSystem).Clone()
	replica.Disk, replica.ArchiveDisk = original.Disk.Clone(), original.ArchiveDisk.Clone()
	replica.Store, replica.Catalog = faultfs.Wrap(replica.Disk, fault.FailCall), faultfs.Wrap(catalog, fault.FailCall)
	replica.Archive = archive.NewDirectory(faultfs.Wrap(replica.ArchiveDisk, fault.FailCall), 0)
	command(replica)
	for _, disk := range []*memoryfs.FileSystem{replica.Disk, catalog, replica.ArchiveDisk} {
		disk.Crash(uint64(fault.CallIndex))
	}
	replica.Store, replica.Catalog, replica.Archive = replica.Disk, catalog, archive.NewDirectory(replica.ArchiveDisk, 0)
	replica.OpenLog(t)
	return replica
}

func TestNoFailedCallOfArchiveAndPruneLosesABlock(t *testing.T) {
	chain := newShortChain(t)
	source, original := chain.StartReplica(t, chain.Steps), chain.StartReplica(t, chain.Steps)
	copied := source.ExportAll(t)[:1]
	copyFilesWithoutSync(t, source, original, copied)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		replica := runWithFault(t, original, fault, func(replica *chaintest.Replica) {
			_, _ = replica.Export(t, 14)
			_, _ = replica.PruneLog(t.Context(), 0)
		})
		// This repeats what a full disk kept out of the catalog, and names a copied file that the power loss damaged.
		if _, err := replica.PruneLog(t.Context(), 0); errors.Is(err, storage.ErrDamaged) {
			removeFiles(t, replica, copied...)
		}
		requireHistory(t, chain, replica.OpenHistory(t), 1, shortBlockCount)
		_, err := replica.Export(t, 14)
		require.NoError(t, err)
		requirePrunedThrough(t, replica, 0, 14, "not archived")
	})
}

func TestNoFailedCallAfterARestoreGivesUpAGapThatTheArchiveLacks(t *testing.T) {
	chain := newShortChain(t)
	source, original := chain.StartReplica(t, chain.Steps), chain.StartReplica(t, chain.Steps)
	files := source.ExportAll(t)
	original.ExportAll(t)
	require.NoError(t, original.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
	removeFiles(t, original, files...)
	require.NoError(t, original.ArchiveDisk.SyncDirectory("."))
	copyFilesWithoutSync(t, source, original, files)
	original.ReplaceDisk(t, chain.Steps[shortBlockCount-4:])
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		var pruneErr error
		replica := runWithFault(t, original, fault, func(replica *chaintest.Replica) { _, pruneErr = replica.PruneLog(t.Context(), math.MaxInt64) })
		for first, last := range replica.Log.ListPrunedRanges().All() {
			requireHistory(t, chain, replica.OpenHistory(t), first, last)
		}
		if pruneErr == nil {
			requireNoGap(t, replica)
		}
	})
}

func TestNoFailedCallOfACatalogCopyLosesASignedRecord(t *testing.T) {
	chain := newShortChain(t)
	original := chain.StartReplica(t, chain.Steps)
	_, err := original.Export(t, 14)
	require.NoError(t, err)
	require.NoError(t, original.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
	original.ReplaceDisk(t, chain.Steps)
	original.ExportAll(t)
	faultfs.SweepCalls(t, func(t *testing.T, fault *faultfs.Fault) {
		signed := storage.NewRange(1, 14)
		replica := runWithFault(t, original, fault, func(replica *chaintest.Replica) {
			if opened := replica.NewArchive(); opened.LoadCatalog(t.Context()) == nil && opened.SynchronizeCatalogs(t.Context()) == nil {
				signed = storage.NewRange(1, shortBlockCount)
			}
		})
		replica.ReplaceDisk(t, nil)
		requireHistory(t, chain, replica.OpenHistory(t), 1, signed.Max())
	})
}
