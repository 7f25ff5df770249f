package retention_test

import (
	"context"
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/faultfs"
	"mirova.example/viewsync/internal/testing/require"
)

// slowUploadStore has uploads that neither end nor stall.
type slowUploadStore struct{ archive.ObjectStore }

func (slowUploadStore) Put(ctx context.Context, _ string, _ func(io.Writer) error) error {
	<-ctx.Done()
	return ctx.Err()
}

// addArchiveOutage fails every call of the archive while the result is set.
func addArchiveOutage(replica *chaintest.Replica) *atomic.Bool {
	isFailing := &atomic.Bool{}
	replica.Archive = archive.NewDirectory(faultfs.Wrap(replica.ArchiveDisk, func(faultfs.Operation, string) error {
		if isFailing.Load() {
			return errThrottled
		}
		return nil
	}), replica.Self)
	return isFailing
}

func TestFullLogIsReportedWhileArchivingIsBlocked(t *testing.T) {
	for cause, expectedProblems := range map[string][]string{
		"outage": {"archive_failing", "log_over_limit"}, "suspended command": {"archive_failing", "log_over_limit"}, "slow upload": {"log_over_limit"},
	} {
		t.Run(cause, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newLongChain(t)
				replica := chain.StartReplica(t, nil)
				isFailing := addArchiveOutage(replica)
				replica.Archive = slowUploadStore{replica.Archive}
				service := startService(t, replica, testKeepBytes)
				if isFailing.Store(cause == "outage"); cause == "suspended command" {
					_, err := replica.Catalog.Lock()
					require.NoError(t, err)
				}
				commitSteadily(t, chain.Steps[:20], service)
				require.Equal(t, service.isLogFull.Load(), false)
				service.Commit(t, chain.Steps[20:100])
				advanceTime(300 * time.Millisecond)
				require.Equal(t, service.isLogFull.Load(), true)
				advanceTime(61 * time.Second)
				service.requireProblems(t, expectedProblems...)
			})
		})
	}
}

func TestArchiveIsProbedWhileACommandHoldsTheLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := chaintest.NewStandard(t, 1)
		replica := chain.StartReplica(t, chain.Steps)
		replica.ExportAll(t)
		isFailing := addArchiveOutage(replica)
		service := startService(t, replica, 0)
		_, err := replica.Catalog.Lock()
		require.NoError(t, err)
		for _, expected := range []bool{true, false, true} {
			isFailing.Store(!expected)
			advanceTime(12 * time.Second)
			require.Equal(t, service.history.Archive.IsClaimant(), expected)
			require.Equal(t, service.history.Archive.IsAvailable(), expected)
		}
	})
}

func TestUnreadableCatalogObjectIsRebuilt(t *testing.T) {
	const pageName = "00000000000000000000.page"
	for _, unreadableName := range []string{"ranges", pageName, "catalog/0/ranges", "catalog/0/" + pageName} {
		t.Run(strings.ReplaceAll(unreadableName, "/", " "), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newLongChain(t)
				replica := chain.StartReplica(t, nil)
				var isUnreadable atomic.Bool
				failReads := func(operation faultfs.Operation, name string) error {
					switch {
					case name != unreadableName:
					case operation == faultfs.ChangeName:
						isUnreadable.Store(false)
					case operation == faultfs.Read && isUnreadable.Load():
						return syscall.EIO
					}
					return nil
				}
				replica.Catalog, replica.Archive = faultfs.Wrap(replica.Catalog, failReads), archive.NewDirectory(faultfs.Wrap(replica.ArchiveDisk, failReads), 0)
				service := startService(t, replica, testKeepBytes)
				commitSteadily(t, chain.Steps[:60], service)
				isUnreadable.Store(true)
				service.Commit(t, chain.Steps[60:140])
				advanceTime(30 * time.Second)
				service.requireLogWithinLimit(t)
				service.requireProblems(t)
				service.stop()
				requireHistory(t, chain, replica.OpenHistory(t), 1, 140)
				replica.ReplaceDisk(t, nil)
				requireHistory(t, chain, replica.OpenHistory(t), 1, 100)
			})
		})
	}
}
