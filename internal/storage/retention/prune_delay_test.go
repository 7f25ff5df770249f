package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// startDelayedService starts a service that delays pruning.
func startDelayedService(t *testing.T, replica *chaintest.Replica) (_ *runningService, isDiskLow *atomic.Bool) {
	isDiskLow = &atomic.Bool{}
	return startService(t, replica, testKeepBytes, func(config *retention.ServiceConfig) {
		config.DelaysPruning = true
		config.HasSpareSpace = func() bool { return !isDiskLow.Load() }
	}), isDiskLow
}

// startWithBacklog returns a delayed service that has archived its excess blocks in the last 50 s.
func startWithBacklog(t *testing.T) (_ *runningService, isDiskLow *atomic.Bool) {
	chain := newLongChain(t)
	service, isDiskLow := startDelayedService(t, chain.StartReplica(t, chain.Steps))
	advanceTime(50 * time.Second)
	require.Equal(t, service.history.Archive.ListRanges().Contains(longBlockCount*3/4), true)
	require.Equal(t, service.Log.PrunedThrough(), 0)
	return service, isDiskLow
}

func TestPruningWaitsAMinuteAfterTheUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := startWithBacklog(t)
		require.Equal(t, service.isLogFull.Load(), false) // The backfill does not wait for the delay.
		advanceTime(11 * time.Second)
		service.requireLogWithinLimit(t)
		service.requireProblems(t)
	})
}

func TestLowDiskSpacePausesTheBackfillAndKeepsThePruneDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, isDiskLow := startWithBacklog(t)
		isDiskLow.Store(true)
		advanceTime(time.Second)
		require.Equal(t, service.Log.PrunedThrough(), 0)
		require.Equal(t, service.isLogFull.Load(), true)
		advanceTime(10 * time.Second)
		service.requireLogWithinLimit(t)
		require.Equal(t, service.isLogFull.Load(), false)
	})
}

func TestRestartRepeatsThePruneDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := startWithBacklog(t)
		service.stop()
		service, _ = startDelayedService(t, service.Replica)
		advanceTime(50 * time.Second)
		require.Equal(t, service.Log.PrunedThrough(), 0)
		advanceTime(11 * time.Second)
		service.requireLogWithinLimit(t)
	})
}

func TestFileThatIsLostDuringThePruneDelayIsArchivedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := startWithBacklog(t)
		files, err := service.history.Archive.ListFiles(t.Context())
		require.NoError(t, err)
		require.NoError(t, service.ArchiveDisk.Remove(files[0].GetFileName()))
		advanceTime(50 * time.Second)
		require.Equal(t, service.Log.PrunedThrough(), 0) // The second upload has its own delay.
		advanceTime(2 * time.Minute)
		service.requireLogWithinLimit(t)
		require.NoError(t, service.history.Archive.CheckRanges(t.Context(), service.Log.ListPrunedRanges()))
	})
}

func TestPruneCommandWaitsAMinuteAndKeepsTheBlocksOfALostFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		replica := chain.StartReplica(t, chain.Steps)
		replica.DelaysPruning = true
		files := replica.ExportAll(t)
		startTime := time.Now()
		requirePrunedThrough(t, replica, 1<<30, 0, "size to keep")
		require.Equal(t, time.Since(startTime) < time.Second, true)

		time.AfterFunc(50*time.Second, func() { require.NoError(t, replica.ArchiveDisk.Remove(files[0].GetFileName())) })
		_, err := replica.PruneLog(t.Context(), 0)
		require.ErrorIs(t, err, archive.ErrUnreadable)
		require.NoError(t, replica.Log.LoadPruneMark())
		require.Equal(t, replica.Log.PrunedThrough(), 0)

		replica.ExportAll(t)
		requirePrunedThrough(t, replica, 0, 39, "restart")
	})
}

func TestFileThatIsLostAfterThePruneDelayLosesNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, _ := startWithBacklog(t)
		advanceTime(11 * time.Second)
		require.NoError(t, service.history.Archive.CheckRanges(t.Context(), service.Log.ListPrunedRanges()))
		files, err := service.history.Archive.ListFiles(t.Context())
		require.NoError(t, err)
		require.NoError(t, service.ArchiveDisk.Remove(files[0].GetFileName()))
		advanceTime(time.Minute)
		err = service.history.Archive.CheckRanges(t.Context(), service.Log.ListPrunedRanges())
		knownbug.ExpectFailure(t, "L1007", func(t testing.TB) { require.NoError(t, err) })
	})
}
