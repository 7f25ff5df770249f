package retention_test

import (
	"context"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
)

// archiveStall blocks the calls of one operation that begin while isActive is set, until the test ends.
type archiveStall struct {
	isActive     atomic.Bool
	blockedCount atomic.Int64
}

func addArchiveStall(t *testing.T, replica *chaintest.Replica, stalled faultfs.Operation) *archiveStall {
	stall := &archiveStall{}
	replica.Archive = archive.NewDirectory(faultfs.Wrap(replica.ArchiveDisk, func(operation faultfs.Operation, _ string) error {
		if operation != stalled || !stall.isActive.Load() {
			return nil
		}
		stall.blockedCount.Add(1)
		<-t.Context().Done()
		return context.Canceled
	}), replica.Self)
	return stall
}

func TestCommandGivesUpOnAStalledDirectoryWithin20Seconds(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.Open, faultfs.List, faultfs.Read, faultfs.Write, faultfs.Sync, faultfs.ChangeName} {
		t.Run(string(operation), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := chaintest.NewStandard(t, 1)
				replica := chain.StartReplica(t, nil)
				stall := addArchiveStall(t, replica, operation)
				startService(t, replica, 32<<10)
				stall.isActive.Store(true)
				replica.Commit(t, chain.Steps)
				advanceTime(300 * time.Millisecond) // The service now holds the lock, unless only listings stall.
				start := time.Now()
				_, err := replica.Export(t, math.MaxInt64)
				if require.ErrorContains(t, err, "has not responded"); time.Since(start) > 20*time.Second {
					t.Fatalf("the command took %v, expected at most 20 s", time.Since(start))
				}
			})
		})
	}
}

func TestIdleReplicaReportsAStalledDirectoryWithin90Seconds(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.Open, faultfs.List, faultfs.Read} {
		t.Run(string(operation), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := chaintest.NewStandard(t, 1)
				replica := chain.StartReplica(t, chain.Steps)
				replica.ExportAll(t)
				stall := addArchiveStall(t, replica, operation)
				service := startService(t, replica, 0)
				advanceTime(2 * time.Second)
				stall.isActive.Store(true)
				advanceTime(90 * time.Second)
				for range 60 {
					service.requireProblems(t, "archive_failing")
					advanceTime(time.Second)
				}
				require.Equal(t, service.history.Archive.IsClaimant(), operation == faultfs.List)
			})
		})
	}
}

func TestServiceStopsAtOnceDuringAStalledCall(t *testing.T) {
	for _, operation := range []faultfs.Operation{faultfs.Read, faultfs.Write} {
		synctest.Test(t, func(t *testing.T) {
			chain := chaintest.NewStandard(t, 1)
			replica := chain.StartReplica(t, chain.Steps)
			stall, start := addArchiveStall(t, replica, operation), time.Now()
			stall.isActive.Store(true)
			startService(t, replica, 32<<10).stop()
			require.Equal(t, stall.blockedCount.Load(), 1)
			require.Equal(t, time.Since(start), 0)
		})
	}
}

func TestStalledListingDoesNotStopArchiving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		replica := chain.StartReplica(t, nil)
		addArchiveStall(t, replica, faultfs.List).isActive.Store(true)
		service := startService(t, replica, testKeepBytes)
		advanceTime(time.Hour)
		service.Commit(t, chain.Steps)
		advanceTime(15 * time.Second)
		service.requireLogWithinLimit(t)
		service.requireProblems(t, "archive_failing")
	})
}

// slowListingStore takes five minutes for its first listing.
type slowListingStore struct{ observedStore }

func (s *slowListingStore) List(ctx context.Context) ([]string, error) {
	if s.listCount.Load() == 0 {
		time.Sleep(5 * time.Minute)
	}
	return s.observedStore.List(ctx)
}

func TestSlowListingDelaysTheNextByAtMostFiveMinutes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := chaintest.NewStandard(t, 1).StartReplica(t, nil)
		store := &slowListingStore{observedStore{ObjectStore: replica.Archive}}
		replica.Archive = store
		startService(t, replica, 0)
		advanceTime(11 * time.Minute)
		require.Equal(t, store.listCount.Load(), 2)
	})
}

func TestReadOfAStalledFileEndsWithItsOwnContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		replica := chain.StartReplica(t, chain.Steps)
		replica.ExportAll(t)
		stall := addArchiveStall(t, replica, faultfs.Read)
		verified := replica.OpenHistory(t).Archive
		readBlock := func(timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := verified.ReadExecutedBlock(ctx, 2)
			return err
		}
		stall.isActive.Store(true)
		start := time.Now()
		go func() { _ = readBlock(3 * time.Second) }()
		synctest.Wait()
		stall.isActive.Store(false)
		require.ErrorIs(t, readBlock(time.Second), context.DeadlineExceeded)
		require.Equal(t, time.Since(start), time.Second)
		require.NoError(t, readBlock(time.Minute))
		require.Equal(t, verified.ListRanges().Count(), 50)
	})
}

func TestStalledDirectoryHoldsABoundedNumberOfCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replica := chaintest.NewStandard(t, 1).NewReplica(0)
		stall := addArchiveStall(t, replica, faultfs.Open)
		stall.isActive.Store(true)
		for range 100 {
			require.ErrorContains(t, replica.Archive.ReadAt(t.Context(), "file", make([]byte, 1), 0), "has not responded")
		}
		require.Equal(t, stall.blockedCount.Load(), 16)
	})
}

func TestAuditGivesUpOnStalledReadsWithin20Seconds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		replica := chain.StartReplica(t, chain.Steps)
		chain.PutFile(t, replica.Archive, 2, chain.Steps)
		_, err := replica.PruneLog(t.Context(), 0)
		require.NoError(t, err)
		addArchiveStall(t, replica, faultfs.Read).isActive.Store(true)
		start := time.Now()
		_, err = replica.StopAndVerify(t)
		if require.ErrorContains(t, err, "has not responded"); time.Since(start) > 20*time.Second {
			t.Fatalf("the audit took %v, expected at most 20 s", time.Since(start))
		}
	})
}

// stalledFileStore makes no progress in the reads of the object stalledName, if that is set.
type stalledFileStore struct {
	archive.ObjectStore
	stalledName atomic.Value
}

func (s *stalledFileStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) error {
	if s.stalledName.Load() != name {
		return s.ObjectStore.ReadAt(ctx, name, buffer, offset)
	}
	return archive.RunWithStallTimeout(ctx, func(ctx context.Context, _ func()) error {
		<-ctx.Done()
		return ctx.Err()
	})
}

func TestFileIsNoCopyAfterAQueryTimeoutOnlyWhileItStalls(t *testing.T) {
	for name, isLasting := range map[string]bool{"lasting stall": true, "one slow read": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := chaintest.NewStandard(t, 1)
				replica := chain.StartReplica(t, chain.Steps)
				store := &stalledFileStore{ObjectStore: replica.Archive}
				replica.Archive = store
				file := replica.ExportAll(t)[1]
				requirePrunedThrough(t, replica, 0, 39, "restart")
				service := startService(t, replica, 0)
				verified := service.history.Archive
				advanceTime(5 * time.Second)

				store.stalledName.Store(file.GetFileName())
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				_, err := verified.ReadExecutedBlock(ctx, file.First)
				require.ErrorIs(t, err, context.DeadlineExceeded)
				if isLasting {
					advanceTime(30 * time.Second)
					require.Equal(t, verified.ListRanges().Count(), 50-file.ToRanges().Count())
					advanceTime(time.Minute)
					service.requireProblems(t, "archive_failing")
					require.Equal(t, verified.IsClaimant(), true)
					store.stalledName.Store("")
					advanceTime(6 * time.Minute)
				}
				store.stalledName.Store("")
				for range 60 {
					require.Equal(t, verified.ListRanges().Count(), 50)
					service.requireProblems(t)
					advanceTime(time.Second)
				}
			})
		})
	}
}
