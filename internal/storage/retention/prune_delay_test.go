package retention_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

// startDelayedService starts a service that delays pruning until isDiskLow is set.
func startDelayedService(t *testing.T, replica *chaintest.Replica) (_ *runningService, isDiskLow *atomic.Bool) {
	isDiskLow = &atomic.Bool{}
	return startService(t, replica, testKeepBytes, func(config *retention.ServiceConfig) {
		config.ShouldDelayPruning = func() bool { return !isDiskLow.Load() }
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

func TestLowDiskSpaceEndsThePruneDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		service, isDiskLow := startWithBacklog(t)
		isDiskLow.Store(true)
		advanceTime(time.Second)
		service.requireLogWithinLimit(t)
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
