package retention_test

import (
	"fmt"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
)

const restoredLogEnd, restoredArchiveEnd, transferredSequence = 50, 150, 170

// newRestoredReplica returns a replica whose log ends at restoredLogEnd, and its files through restoredArchiveEnd.
func newRestoredReplica(t *testing.T, chain *chaintest.Chain, hasSignedCatalog bool) (*chaintest.Replica, []archive.FileRange) {
	replica := chain.StartReplica(t, chain.Steps[:restoredArchiveEnd])
	files := replica.ExportAll(t)
	if hasSignedCatalog {
		require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
	}
	replica.ReplaceDisk(t, chain.Steps[:restoredLogEnd])
	return replica, files
}

func transferState(t *testing.T, replica *chaintest.Replica) {
	replica.Commit(t, replica.Chain.Steps[transferredSequence-1:transferredSequence+10])
}

func backfillUnarchivedBlocks(t *testing.T, replica *chaintest.Replica) {
	for _, step := range replica.Chain.Steps[restoredArchiveEnd : transferredSequence-1] {
		replica.Log.AppendHistory(step.Block, *step.Results)
	}
	require.NoError(t, replica.Log.Sync())
	advanceTime(time.Minute)
}

func requireGaps(t *testing.T, replica *chaintest.Replica, expected storage.Ranges) {
	t.Helper()
	require.Equal(t, fmt.Sprint(replica.Log.ListGaps(transferredSequence)), fmt.Sprint(expected))
}

func TestEarlyPruneClosesTheGapOfARestore(t *testing.T) {
	chain := newLongChain(t)
	for name, test := range map[string]struct {
		hasSignedCatalog, isAfterTransfer bool
		keepBytes                         int64
	}{
		"deletes nothing":                 {true, false, math.MaxInt64},
		"deletes blocks":                  {true, false, 0},
		"no catalog":                      {false, false, math.MaxInt64},
		"no catalog, before the backfill": {false, true, math.MaxInt64},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				replica, _ := newRestoredReplica(t, chain, test.hasSignedCatalog)
				if test.isAfterTransfer {
					transferState(t, replica)
				}
				report, err := replica.PruneLog(t.Context(), test.keepBytes)
				require.NoError(t, err)
				require.Equal(t, report.SegmentCount > 0, test.keepBytes == 0)
				service := startService(t, replica, 0)
				advanceTime(time.Minute)
				if !test.isAfterTransfer {
					transferState(t, replica)
				}
				backfillUnarchivedBlocks(t, replica)
				requireGaps(t, replica, nil)
				service.requireProblems(t)
				service.stop()
				require.Equal(t, replica.ToAudit().SkipsArchivedGaps, false)
				requireHistory(t, chain, replica.OpenHistory(t), 1, transferredSequence)
				_, err = replica.StopAndVerify(t)
				require.NoError(t, err)
			})
		})
	}
}

func TestArchivedGapIsBackfilledWithoutAPendingPrune(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newRestoredReplica(t, newLongChain(t), true)
		startService(t, replica, 0)
		transferState(t, replica)
		backfillUnarchivedBlocks(t, replica)
		requireGaps(t, replica, storage.NewRange(restoredLogEnd+1, restoredArchiveEnd))
	})
}

func TestPendingPruneStopsAtADamagedFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, files := newRestoredReplica(t, newLongChain(t), true)
		service, damaged := startService(t, replica, 0), files[len(files)-2]
		requirePrunedThrough(t, replica, math.MaxInt64, 0, "size to keep")
		require.NoError(t, replica.ArchiveDisk.EditFile(damaged.GetFileName(), func(data []byte) { data[len(data)/2] ^= 1 }))
		transferState(t, replica)
		backfillUnarchivedBlocks(t, replica)
		requireGaps(t, replica, storage.NewRange(damaged.First, restoredArchiveEnd))
		service.requireProblems(t, "archive_file_invalid")
	})
}

func TestVerifyReadsTheGapOfAPendingPruneFromTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newRestoredReplica(t, newLongChain(t), true)
		requirePrunedThrough(t, replica, math.MaxInt64, 0, "size to keep")
		transferState(t, replica)
		backfillUnarchivedBlocks(t, replica)
		report, err := replica.StopAndVerify(t)
		require.NoError(t, err)
		require.Equal(t, report.ExecutedBlockCount, uint64(report.LastSequence))
	})
}

func TestEarlyPruneOfAFullDiskFailsUnlessItFreesSpace(t *testing.T) {
	replica, _ := newRestoredReplica(t, newLongChain(t), false)
	hasSpace := false
	replica.Store, replica.Catalog = fullDisk{replica.Store, &hasSpace}, fullDisk{replica.Catalog, &hasSpace}
	_, err := replica.PruneLog(t.Context(), math.MaxInt64)
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorContains(t, err, "within the size to keep")
	requirePrunedThrough(t, replica, 0, 39, "restart")
	require.Equal(t, replica.ToAudit().SkipsArchivedGaps, true)
}

func TestUnreadablePendingPruneIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newRestoredReplica(t, newLongChain(t), true)
		requirePrunedThrough(t, replica, math.MaxInt64, 0, "size to keep")
		catalog := replica.Catalog
		require.Equal(t, archive.HasPendingPrune(catalog), true)
		var isReplaced atomic.Bool
		replica.Catalog = faultfs.Wrap(catalog, func(operation faultfs.Operation, name string) error {
			if name == "pending-prune" && operation == faultfs.ChangeName {
				isReplaced.Store(true)
			} else if name == "pending-prune" && operation == faultfs.Read && !isReplaced.Load() {
				return syscall.EIO
			}
			return nil
		})
		service := startService(t, replica, 0)
		advanceTime(time.Minute)
		service.requireProblems(t)
		require.Equal(t, archive.HasPendingPrune(catalog), false)
	})
}
