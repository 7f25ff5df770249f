package main

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestClusterWithoutAReadableSnapshotResumesFromItsArchives(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 4)
	path := config.GetReplicaPath(cluster.Directory, 0)
	pruneEveryLog(t, cluster, 0, 1)
	expected := requireSuccess(t, "export", "accounts", "--timeout", "1m", "--dir", path)
	require.NoError(t, cluster.Stop(cluster.ListIDs()...))
	for _, id := range cluster.ListIDs() {
		directory := loadTestDirectory(t, config.GetReplicaPath(cluster.Directory, id))
		require.NoError(t, os.Truncate(filepath.Join(directory.GetStorePath(), "snapshots", "chunks"), 0))
	}

	require.NoError(t, cluster.Start(cluster.ListIDs()...))
	_, err := cluster.WaitForAgreement(newTestContext(t))
	require.NoError(t, err)
	require.Equal(t, requireSuccess(t, "export", "accounts", "--timeout", "1m", "--dir", path) == expected, true)
	requireContains(t, requireSuccess(t, "submit", "--dir", path, newPaymentFile(t, "second-", 1, "").path), ",settled,")
}
