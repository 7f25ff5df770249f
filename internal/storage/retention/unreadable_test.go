package retention_test

import (
	"context"
	"fmt"
	"math"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func removeFiles(t *testing.T, replica *chaintest.Replica, files ...archive.FileRange) {
	for _, file := range files {
		require.NoError(t, replica.ArchiveDisk.Remove(file.GetFileName()))
	}
}

// refusingStore lists every object, and fails the reads of some.
type refusingStore struct {
	archive.ObjectStore
	readErrors sync.Map
}

func (s *refusingStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if err, found := s.readErrors.Load(name); found {
		return err.(error)
	}
	return s.ObjectStore.ReadAt(ctx, name, buffer, offset)
}

type fileLoss func(*testing.T, *chaintest.Replica, archive.FileRange)

func refuseReads(err error) fileLoss {
	return func(_ *testing.T, r *chaintest.Replica, file archive.FileRange) {
		r.Archive.(*refusingStore).readErrors.Store(file.GetFileName(), err)
	}
}

var fileLosses = map[string]fileLoss{
	"removed": func(t *testing.T, r *chaintest.Replica, file archive.FileRange) { removeFiles(t, r, file) },
	"renamed": func(t *testing.T, r *chaintest.Replica, file archive.FileRange) {
		require.NoError(t, r.ArchiveDisk.Rename(file.GetFileName(), archive.FileRange{First: file.First, Last: file.Last + 1}.GetFileName()))
	},
	"truncated": func(t *testing.T, r *chaintest.Replica, file archive.FileRange) {
		require.NoError(t, r.ArchiveDisk.Truncate(file.GetFileName(), 1000))
	},
	"flipped bit": func(t *testing.T, r *chaintest.Replica, file archive.FileRange) {
		require.NoError(t, r.ArchiveDisk.EditFile(file.GetFileName(), func(data []byte) { data[len(data)/2] ^= 1 }))
	},
	"access denied": refuseReads(syscall.EACCES),
	"cold storage":  refuseReads(archive.ErrColdStorage),
}

// forEachFileLoss calls test with a replica that has archived everything and signed its catalog.
func forEachFileLoss(t *testing.T, test func(*testing.T, *chaintest.Replica, []archive.FileRange, string)) {
	for name := range fileLosses {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := chaintest.NewStandard(t, 1)
				replica := chain.StartReplica(t, chain.Steps)
				replica.Archive = &refusingStore{ObjectStore: replica.Archive}
				files := replica.ExportAll(t)
				require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
				test(t, replica, files, name)
			})
		})
	}
}

// requireBackfill checks that the backfill has to fetch the blocks from first on, and has the block after them.
func requireBackfill(t *testing.T, replica *chaintest.Replica, first protocol.Sequence) {
	t.Helper()
	require.NoError(t, replica.Log.LoadPruneMark())
	require.Equal(t, fmt.Sprint(replica.Log.ListGaps(50)), fmt.Sprint(storage.NewRange(first, 39)))
	_, err := archive.ReadLogBlock(replica.Log, 40)
	require.NoError(t, err)
}

func TestRestoredArchiveWithAnUnreadableMiddleFileLeavesAGap(t *testing.T) {
	runCommand := func(t *testing.T, replica *chaintest.Replica) { _, _ = replica.PruneLog(t.Context(), math.MaxInt64) }
	for name, closeGaps := range map[string]func(*testing.T, *chaintest.Replica){
		"command": runCommand,
		"command without a catalog": func(t *testing.T, replica *chaintest.Replica) {
			require.NoError(t, replica.ArchiveDisk.Remove("catalog/0/ranges"))
			runCommand(t, replica)
		},
		"service": func(t *testing.T, replica *chaintest.Replica) {
			startService(t, replica, testKeepBytes)
			advanceTime(5 * time.Minute)
		},
	} {
		t.Run(name, func(t *testing.T) {
			forEachFileLoss(t, func(t *testing.T, replica *chaintest.Replica, files []archive.FileRange, loss string) {
				fileLosses[loss](t, replica, files[1])
				replica.ReplaceDisk(t, replica.Chain.Steps[39:])
				closeGaps(t, replica)
				if name == "command without a catalog" {
					requireBackfill(t, replica, 1) // Nothing proves the first file.
				} else {
					requireBackfill(t, replica, files[1].First)
				}
			})
		})
	}
}

func TestOldestFileIsOfflineOnlyIfItIsMissingOrInColdStorage(t *testing.T) {
	forEachFileLoss(t, func(t *testing.T, replica *chaintest.Replica, files []archive.FileRange, loss string) {
		fileLosses[loss](t, replica, files[0])
		replica.ReplaceDisk(t, replica.Chain.Steps[39:])
		if _, err := replica.PruneLog(t.Context(), math.MaxInt64); loss == "removed" || loss == "cold storage" {
			require.NoError(t, err)
			requireNoGap(t, replica)
		} else {
			requireBackfill(t, replica, 1)
		}
	})
}

func TestUnreadableFileStopsCountingWithoutAQuery(t *testing.T) {
	forEachFileLoss(t, func(t *testing.T, replica *chaintest.Replica, files []archive.FileRange, loss string) {
		requirePrunedThrough(t, replica, 0, 39, "restart")
		service, lost := startService(t, replica, 0), files[1]
		fileLosses[loss](t, replica, lost)
		if advanceTime(61 * time.Second); loss != "removed" && loss != "renamed" {
			advanceTime(10 * time.Minute) // A listing does not show these.
		}
		require.Equal(t, fmt.Sprint(storage.NewRange(1, 50).Subtract(service.history.Archive.ListRanges())), fmt.Sprint(lost.ToRanges()))
		if loss == "removed" || loss == "cold storage" {
			service.requireProblems(t)
		} else {
			service.requireProblems(t, "archive_file_invalid")
		}

		// Another member's file has another name.
		replica.Chain.PutFile(t, replica.Archive, 2, replica.Chain.Steps[lost.First-3:lost.Last])
		advanceTime(3 * time.Second)
		require.Equal(t, service.history.Archive.ListRanges().Count(), 50)
		requireHistory(t, replica.Chain, service.history, 1, 50)
		service.requireProblems(t)
	})
}

func TestBlocksOfAnUnreadableFileAreArchivedAgain(t *testing.T) {
	forEachFileLoss(t, func(t *testing.T, replica *chaintest.Replica, files []archive.FileRange, loss string) {
		fileLosses[loss](t, replica, files[1])
		service := startService(t, replica, 32<<10)
		advanceTime(30 * time.Second)
		require.Equal(t, service.Log.PrunedThrough() >= files[1].Last, true)
		requireHistory(t, replica.Chain, replica.OpenHistory(t), 1, 50)
	})
}

func TestSharedArchiveHasOneClaimantAfterItsCatalogsAreLost(t *testing.T) {
	for _, lostCount := range []int{2, 4} {
		synctest.Test(t, func(t *testing.T) {
			chain, sharedDisk := chaintest.NewStandard(t, 1), memoryfs.New()
			var services []*runningService
			for member := range protocol.MemberID(4) {
				replica := chain.NewReplica(member)
				replica.Archive = archive.NewDirectory(sharedDisk, member)
				replica.ReplaceDisk(t, chain.Steps)
				replica.ExportAll(t)
				services = append(services, startService(t, replica, 0))
			}
			for member := range lostCount {
				require.NoError(t, sharedDisk.Remove(fmt.Sprintf("catalog/%d/ranges", member)))
			}
			advanceTime(time.Minute)
			for member, service := range services {
				require.Equal(t, service.history.Archive.IsClaimant(), member == 0)
				service.stop()
				service.ReplaceDisk(t, nil)
				requireHistory(t, chain, service.OpenHistory(t), 1, 50)
			}
		})
	}
}

// A lifecycle rule moves old catalog pages together with old files.
func TestColdFilesAndCatalogPagesAreOfflineForTheReplicaAndTheAudit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		replica := chain.StartReplica(t, chain.Steps)
		store := &refusingStore{ObjectStore: replica.Archive}
		replica.Archive = store
		files := replica.ExportAll(t)
		requirePrunedThrough(t, replica, 0, 39, "restart")
		service := startService(t, replica, 0)
		for _, name := range []string{files[0].GetFileName(), files[1].GetFileName(), "catalog/0/00000000000000000000.page"} {
			store.readErrors.Store(name, archive.ErrColdStorage)
		}
		advanceTime(20 * time.Second)
		service.requireProblems(t)
		require.Equal(t, service.history.Archive.ListRanges().Min(), files[2].First)
		service.stop()
		requireVerifiedRange(t, replica, files[2].First, 10)
	})
}

func TestFailingStoreMarksNoFileUnreadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, isFailing := chaintest.NewStandard(t, 1), false
		replica := chain.StartReplica(t, chain.Steps)
		replica.Archive = archive.NewDirectory(faultfs.Wrap(replica.ArchiveDisk, func(faultfs.Operation, string) error {
			if isFailing {
				return syscall.EACCES
			}
			return nil
		}), 0)
		replica.ExportAll(t)
		verified := replica.OpenHistory(t).Archive
		isFailing = true
		_, err := verified.ReadExecutedBlock(t.Context(), 2)
		require.ErrorIs(t, err, syscall.EACCES)
		require.Equal(t, verified.ListRanges().Count(), 50)
	})
}
