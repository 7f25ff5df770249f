package retention_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRestartKeepsALostFileFromCounting(t *testing.T) {
	forEachFileLoss(t, func(t *testing.T, replica *chaintest.Replica, files []archive.FileRange, loss string) {
		requirePrunedThrough(t, replica, 0, 39, "restart")
		service, lost := startService(t, replica, 0), files[1]
		fileLosses[loss](t, replica, lost)
		require.ErrorIs(t, service.history.Archive.CheckRanges(t.Context(), lost.ToRanges()), archive.ErrUnreadable)
		service.stop()

		service = startService(t, replica, 0)
		require.Equal(t, fmt.Sprint(storage.NewRange(1, 50).Subtract(service.history.Archive.ListRanges())), fmt.Sprint(lost.ToRanges()))

		// A command verifies the replacement beside the replica.
		replica.Chain.PutFile(t, replica.Archive, 2, replica.Chain.Steps[lost.First-3:lost.Last])
		requirePrunedThrough(t, replica, 0, 39, "restart")
		advanceTime(600 * time.Millisecond)
		require.Equal(t, replica.OpenHistory(t).Archive.ListRanges().Count(), 50)
		advanceTime(3 * time.Second)
		require.Equal(t, service.history.Archive.ListRanges().Count(), 50)
		requireHistory(t, replica.Chain, service.history, 1, 50)
	})
}

func TestDamageIsDurableWhileTheLockIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, file := newPartlyPrunedReplica(t)
		service := startService(t, replica, 0)
		_, err := replica.Catalog.Lock()
		require.NoError(t, err)
		fileLosses["flipped bit"](t, replica, file)
		require.ErrorIs(t, service.history.Archive.CheckRanges(t.Context(), file.ToRanges()), storage.ErrDamaged)
		advanceTime(300 * time.Millisecond)

		restarted, catalog := *replica, replica.Catalog.(*memoryfs.FileSystem).Clone()
		catalog.Crash(1)
		restarted.Catalog = catalog
		require.Equal(t, restarted.OpenHistory(t).Archive.ListRanges().Count(), 0)
	})
}

// failedListingStore fails every listing until hasRecovered is set.
type failedListingStore struct {
	archive.ObjectStore
	hasRecovered atomic.Bool
}

func (s *failedListingStore) List(ctx context.Context) ([]string, error) {
	if !s.hasRecovered.Load() {
		return nil, errThrottled
	}
	return s.ObjectStore.List(ctx)
}

func TestArchiveIsUnavailableUntilTheFirstListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica, _ := newPartlyPrunedReplica(t)
		store := &failedListingStore{ObjectStore: replica.Archive}
		replica.Archive = store
		service := startService(t, replica, 0)
		advanceTime(30 * time.Second)
		service.requireProblems(t, "archive_failing")
		require.Equal(t, service.history.Archive.IsAvailable(), false)
		store.hasRecovered.Store(true)
		advanceTime(10 * time.Second)
		service.requireProblems(t)
		require.Equal(t, service.history.Archive.IsAvailable(), true)
	})
}

func TestFirstListingAfterALostDiskNoticesAMissingMiddleFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		replica := chain.StartReplica(t, chain.Steps)
		missing := replica.ExportAll(t)[1]
		require.NoError(t, replica.OpenHistory(t).Archive.SynchronizeCatalogs(t.Context()))
		require.NoError(t, replica.ArchiveDisk.Remove(missing.GetFileName()))
		replica.ReplaceDisk(t, chain.Steps[39:])

		service := startService(t, replica, 0)
		for start := time.Now(); !service.history.Archive.IsClaimant(); advanceTime(10 * time.Millisecond) {
			require.Equal(t, time.Since(start) < 3*time.Second, true)
		}
		require.Equal(t, fmt.Sprint(storage.NewRange(1, 50).Subtract(service.history.Archive.ListRanges())), fmt.Sprint(missing.ToRanges()))
	})
}
