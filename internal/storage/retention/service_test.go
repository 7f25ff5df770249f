package retention_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/storage/retention"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/memoryfs"
	"mirova.example/viewsync/internal/testing/require"
)

const (
	testKeepBytes  = 256 << 10
	longBlockCount = 400
)

// newLongChain returns eight times testKeepBytes of history, with a snapshot every ten blocks.
func newLongChain(t *testing.T) *chaintest.Chain {
	chain := chaintest.New(t, 1, 4)
	for len(chain.Steps) < longBlockCount {
		if chain.AppendBlock(chain.NewRequest(len(chain.Steps)%4, 64)); len(chain.Steps)%10 == 0 {
			chain.TakeSnapshot(t)
		}
	}
	return chain
}

type runningService struct {
	*chaintest.Replica
	history     archive.History
	health      *health.Registry
	isLogFull   atomic.Bool
	isRejoining atomic.Bool
	stop        func()
}

func startService(t *testing.T, replica *chaintest.Replica, keepBytes int64, options ...func(*retention.ServiceConfig)) *runningService {
	logger := slog.New(slog.DiscardHandler)
	s := &runningService{Replica: replica, history: replica.OpenHistory(t), health: health.NewRegistry(logger)}
	config := retention.ServiceConfig{
		Log: replica.Log, Archive: s.history.Archive, Genesis: replica.Genesis, Self: replica.Self, KeepBytes: keepBytes, OfflineThrough: replica.OfflineThrough,
		IsLogFull: &s.isLogFull, HasCaughtUp: func() bool { return !s.isRejoining.Load() }, Health: s.health, Logger: logger,
	}
	for _, applyOption := range options {
		applyOption(&config)
	}
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { retention.RunService(ctx, config) })
	s.stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(s.stop)
	synctest.Wait()
	return s
}

func (s *runningService) requireProblems(t *testing.T, expected ...string) {
	t.Helper()
	if actual := s.health.ListProblems(); !slices.EqualFunc(actual, expected, func(problem health.Problem, name string) bool { return problem.Name == name }) {
		t.Fatalf("problems are %+v, expected %q", actual, expected)
	}
}

func (s *runningService) requireLogWithinLimit(t *testing.T) {
	t.Helper()
	names, err := s.Store.List("log")
	require.NoError(t, err)
	var total int64
	for _, name := range names {
		size, err := archive.NewDirectory(s.Store, 0).GetSize(t.Context(), "log/"+name)
		require.NoError(t, err)
		total += size
	}
	if total > testKeepBytes {
		t.Fatalf("the log takes %d bytes, expected at most %d", total, testKeepBytes)
	}
}

func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

// commitSteadily gives each replica ten blocks a second, and checks the size of its log after each.
func commitSteadily(t *testing.T, steps []chaintest.Step, services ...*runningService) {
	t.Helper()
	for step := range slices.Chunk(steps, 1) {
		for _, service := range services {
			service.Commit(t, step)
			service.requireLogWithinLimit(t)
		}
		advanceTime(100 * time.Millisecond)
	}
}

func TestDefaultArchivesAndDeletesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		service := startService(t, chain.StartReplica(t, chain.Steps), 0)
		operationCount := service.Disk.OperationCount()
		advanceTime(5 * time.Minute)
		require.Equal(t, service.Disk.OperationCount(), operationCount)
		require.Equal(t, len(service.ArchiveDisk.ListAll()), 0)
		service.requireProblems(t)
	})
}

func TestReplicasShareOneArchiveWithinTheirLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, sharedDisk := newLongChain(t), memoryfs.New()
		shared := &observedStore{ObjectStore: archive.NewDirectory(sharedDisk, 0)}
		var services []*runningService
		for member := range protocol.MemberID(4) {
			replica := chain.NewReplica(member)
			replica.Archive = shared
			replica.OpenLog(t)
			services = append(services, startService(t, replica, testKeepBytes))
			advanceTime(time.Millisecond)
		}
		commitSteadily(t, chain.Steps, services...)
		require.Equal(t, shared.listCount.Load(), 1) // The writer of the first file checks whose location it is.
		files, ranges, err := archive.ListFiles(t.Context(), shared)
		require.NoError(t, err)
		require.Equal(t, int(shared.fileCount.Load()), len(files))
		var blockCount uint64
		for _, file := range files {
			blockCount += file.ToRanges().Count()
		}
		require.Equal(t, blockCount, ranges.Count())
		for _, service := range services {
			requireHistory(t, chain, service.history, 1, longBlockCount)
			service.requireProblems(t)
		}
	})
}

func TestEachArchiveHasOneClaimant(t *testing.T) {
	// Each element is the lowest member that uses the same archive.
	for _, owners := range [][]int{{0, 0, 0, 0}, {0, 1, 2, 1}} {
		synctest.Test(t, func(t *testing.T) {
			chain := newLongChain(t)
			var services []*runningService
			for member, owner := range owners {
				replica := chain.NewReplica(protocol.MemberID(member))
				if owner != member {
					replica.Archive = archive.NewDirectory(services[owner].ArchiveDisk, protocol.MemberID(member))
				}
				replica.OpenLog(t)
				services = append(services, startService(t, replica, testKeepBytes))
			}
			commitSteadily(t, chain.Steps[:100], services...)
			advanceTime(time.Minute)
			for member, service := range services {
				require.Equal(t, service.history.Archive.IsClaimant(), owners[member] == member)
			}
		})
	}
}

func TestLostDiskResumesWithoutReadingOldFiles(t *testing.T) {
	for name, offlineCount := range map[string]int{"files in place": 0, "files offline": 40} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newLongChain(t)
				service := startService(t, chain.StartReplica(t, nil), testKeepBytes)
				commitSteadily(t, chain.Steps[:300], service)
				service.stop()
				files, _, err := archive.ListFiles(t.Context(), service.Archive)
				require.NoError(t, err)
				for _, file := range files[:offlineCount] {
					require.NoError(t, service.ArchiveDisk.Remove(file.GetFileName()))
				}
				observed := &observedStore{ObjectStore: service.Archive}
				service.Archive = observed
				service.ReplaceDisk(t, chain.Steps[280:300])
				service = startService(t, service.Replica, testKeepBytes)
				require.Equal(t, service.Log.ListGaps(300).Count(), 0)
				if actual := observed.readBytes.Load(); actual > 0 || observed.listCount.Load() > 0 {
					t.Fatalf("the replica read %d bytes and made %d listings, expected it to need only its catalog", actual, observed.listCount.Load())
				}
				commitSteadily(t, chain.Steps[300:], service)
				requireHistory(t, chain, service.history, files[offlineCount].First, longBlockCount)
			})
		})
	}
}

func TestBackfillPassesThroughALimitedLog(t *testing.T) {
	for name, test := range map[string]struct{ firstAvailable, offlineThrough protocol.Sequence }{
		"peers hold everything": {1, 0}, "peers have pruned": {101, 100}, "peers have pruned undeclared history": {101, 0},
	} {
		firstAvailable := test.firstAvailable
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newLongChain(t)
				replica := chain.StartReplica(t, chain.Steps[385:])
				replica.OfflineThrough = test.offlineThrough
				service := startService(t, replica, testKeepBytes)
				for sequence := protocol.Sequence(385); sequence >= firstAvailable; sequence-- {
					last := service.Log.ListGaps(longBlockCount).Max()
					require.Equal(t, last, sequence)
					_, err := archive.ReadLogBlock(service.Log, last+1)
					require.NoError(t, err)
					service.Log.AppendHistory(chain.GetStep(int(last)).Block, *chain.GetStep(int(last)).Results)
					require.NoError(t, service.Log.Sync())
					service.requireLogWithinLimit(t)
					advanceTime(50 * time.Millisecond)
				}
				advanceTime(2 * time.Minute)
				if expected := storage.NewRange(test.offlineThrough+1, firstAvailable-1); expected == nil {
					requireNoGap(t, service.Replica)
				} else {
					require.Equal(t, slices.Equal(service.Log.ListGaps(longBlockCount), expected), true)
				}
				service.requireLogWithinLimit(t)
				requireHistory(t, chain, service.history, firstAvailable, longBlockCount)
				service.requireProblems(t)
			})
		})
	}
}

func TestFailingArchiveIsReportedAndLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newLongChain(t)
		replica := chain.StartReplica(t, chain.Steps)
		replica.ArchiveDisk.FailAfter(40, syscall.EIO)
		service := startService(t, replica, testKeepBytes)
		advanceTime(2 * time.Minute)
		service.requireProblems(t, "archive_failing", "log_over_limit")
		require.Equal(t, service.isLogFull.Load(), true)
		requireHistory(t, chain, service.history, 1, longBlockCount)
		replica.ArchiveDisk.FailAfter(0, nil)
		advanceTime(10 * time.Second)
		service.requireProblems(t)
		service.requireLogWithinLimit(t)
		require.Equal(t, service.isLogFull.Load(), false)
	})
}

func TestRunningReplicaVerifiesRestoredFiles(t *testing.T) {
	chain, fork := chaintest.NewStandard(t, 1), chaintest.NewStandard(t, 2)
	forEachFormat(t, func(t *testing.T, formatVersion int) {
		replica := chain.StartReplica(t, chain.Steps)
		files := replica.ExportAll(t)
		requirePrunedThrough(t, replica, 0, 39, "restart")
		service := startService(t, replica, 0)
		for _, file := range files {
			require.NoError(t, replica.ArchiveDisk.Remove(file.GetFileName()))
		}
		advanceTime(2 * time.Minute)
		require.Equal(t, service.history.Archive.ListRanges().Count(), 0)

		// Another member's oldest file ends elsewhere, and every later file stays offline.
		chain.PutFile(t, replica.Archive, formatVersion, fork.Steps[:files[0].Last+3])
		advanceTime(2 * time.Second)
		service.requireProblems(t, "archive_file_invalid")
		chain.PutFile(t, replica.Archive, formatVersion, chain.Steps[:files[0].Last+3])
		advanceTime(2 * time.Second)
		service.requireProblems(t)
		requireHistory(t, chain, service.history, 1, files[0].Last)
	})
}

func TestArchivingWaitsForARejoinForALimitedTime(t *testing.T) {
	for name, test := range map[string]struct {
		blockCount      int
		hasCaughtUp     bool
		wait            time.Duration
		expectedArchive bool
	}{
		"rejoining":      {blockCount: 25, wait: 5 * time.Second},
		"caught up":      {blockCount: 25, hasCaughtUp: true, wait: 5 * time.Second, expectedArchive: true},
		"long rejoin":    {blockCount: 25, wait: 11 * time.Second, expectedArchive: true},
		"log over limit": {blockCount: 100, wait: 5 * time.Second, expectedArchive: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newLongChain(t)
				service := startService(t, chain.StartReplica(t, nil), testKeepBytes)
				service.isRejoining.Store(!test.hasCaughtUp)
				for step := range slices.Chunk(chain.Steps[:test.blockCount], 1) {
					service.Commit(t, step)
				}
				advanceTime(test.wait)
				require.Equal(t, len(service.history.Archive.ListRanges()) > 0, test.expectedArchive)
			})
		})
	}
}
