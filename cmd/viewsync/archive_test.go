package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/storage/archive"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const prunedSequence = 3

func waitForDiskAnswer(t *testing.T, cluster *localcluster.Cluster, id, expectedCode int, expectedText string) {
	t.Helper()
	require.WaitUntil(t, 90*time.Second, fmt.Sprintf("status --can-replace-disk exits with %d and prints %q", expectedCode, expectedText), func() bool {
		time.Sleep(100 * time.Millisecond)
		result := runViewsync(t, "status", "--dir", config.GetReplicaPath(cluster.Directory, id), "--can-replace-disk")
		return result.exitCode == expectedCode && strings.Contains(result.stdout, expectedText)
	})
}

func getArchivePath(cluster *localcluster.Cluster, id int) string {
	return archive.GetPath(config.GetReplicaPath(cluster.Directory, id))
}

// pruneIntoSharedArchive returns the paths of the archive files.
func pruneIntoSharedArchive(t *testing.T, cluster *localcluster.Cluster) []string {
	sharedPath := t.TempDir()
	t.Cleanup(func() { cluster.Kill(cluster.ListRunning()...) }) // They would write while sharedPath is removed.
	for _, id := range cluster.ListIDs() {
		require.NoError(t, os.Symlink(sharedPath, getArchivePath(cluster, id)))
	}
	pruneEveryLog(t, cluster, 1, prunedSequence)
	paths, err := filepath.Glob(filepath.Join(sharedPath, "*.archive"))
	require.NoError(t, err)
	return paths
}

func TestSharedArchiveIsOneCopyAndItsLossIsReported(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	paths := pruneIntoSharedArchive(t, cluster)
	for _, id := range cluster.ListIDs() {
		require.WaitUntil(t, testTimeout, "the archive counts once", func() bool {
			_, metrics := getAdminPath(cluster, id, "/metrics")
			return strings.Contains(metrics, "viewsync_history_archived_copies 1\n") && strings.Contains(metrics, "viewsync_history_complete 1\n")
		})
	}
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}
	for _, id := range cluster.ListIDs() {
		waitForDiskAnswer(t, cluster, id, exitCodeRestartUnsafe, "problem archive_incomplete")
		waitForDiskAnswer(t, cluster, id, exitCodeRestartUnsafe, "0 claimed, 0 assured, of blocks 1 to")
		waitForDiskAnswer(t, cluster, id, exitCodeRestartUnsafe, "history incomplete")
	}
}

func TestDiskWithTheLastOnlineArchiveMayNotBeReplaced(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	pruneEveryLog(t, cluster, 1, prunedSequence)
	status, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	waitForDiskAnswer(t, cluster, 0, 0, "Safe to replace the disk of replica 0: yes")

	require.NoError(t, cluster.Stop(1, 2, 3))
	for _, id := range []int{1, 2, 3} {
		require.NoError(t, os.RemoveAll(getArchivePath(cluster, id)))
	}
	settingsPath := filepath.Join(config.GetReplicaPath(cluster.Directory, 1), config.SettingsFileName)
	require.NoError(t, os.WriteFile(settingsPath, fmt.Appendf(nil, "[history]\noffline_through = %d\n", status.LastExecuted), 0o600))
	require.NoError(t, cluster.Start(1, 2, 3))
	waitForDiskAnswer(t, cluster, 0, exitCodeRestartUnsafe, "the archive of replica 0 is on the same disk")
	require.WaitUntil(t, testTimeout, "only the replica that declares its files offline is complete", func() bool {
		_, declared := getAdminPath(cluster, 1, "/metrics")
		_, undeclared := getAdminPath(cluster, 2, "/metrics")
		return strings.Contains(declared, "viewsync_history_complete 1\n") && strings.Contains(undeclared, `problem="archive_incomplete",severity="warning"} 1`)
	})
}

// Opening a named pipe blocks, as a call to a stalled file system does.
func TestStalledArchiveDelaysNoReceiptTakeoverOrShutdown(t *testing.T) {
	t.Parallel()
	cluster := startClusterWithSeparateGateway(t)
	payer, standby := startGatewayProcess(t, cluster), startGatewayProcess(t, cluster)
	paths := pruneIntoSharedArchive(t, cluster)
	requireSuccess(t, "submit", "--dir", payer.path, newPaymentFile(t, "before-", 1, "").path)
	require.NoError(t, cluster.Stop(cluster.ListIDs()...)) // This empties the caches.
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
		require.NoError(t, syscall.Mkfifo(path, 0o600))
	}
	startAllReplicas(t, cluster)

	const callerCount = 32
	var callers sync.WaitGroup
	var failureCount atomic.Int64
	t.Cleanup(callers.Wait)
	for range callerCount {
		callers.Go(func() {
			for t.Context().Err() == nil {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				if standby.client.Call(ctx, http.MethodGet, "/v1/stream/page", nil, nil) != nil {
					<-ctx.Done()
					failureCount.Add(1)
				}
				cancel()
			}
		})
	}
	require.WaitUntil(t, testTimeout, "every caller has retried", func() bool { return failureCount.Load() >= 2*callerCount })

	payer.kill()
	requireSuccess(t, "submit", "--timeout", "15s", "--dir", standby.path, newPaymentFile(t, "after-", 1, "").path)
	requireSuccess(t, "receipt", "get", "--dir", standby.path, "after-0")
	otherPath := config.GetReplicaPath(cluster.Directory, 2)
	requireSuccess(t, "submit", "--dir", otherPath, newPaymentFile(t, "other-", 1, "").path)
	requireSuccess(t, "receipt", "get", "--dir", otherPath, "other-0")
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
}
