package main

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

func (c governedCluster) listFiles(member int, pattern string) []string {
	paths, err := filepath.Glob(c.getPath(member, pattern))
	require.NoError(c.t, err)
	return paths
}

func (c governedCluster) waitForFiles(member int, pattern string) {
	require.WaitUntil(c.t, testTimeout, pattern+" exists", func() bool { return len(c.listFiles(member, pattern)) > 0 })
}

func (c governedCluster) removeFiles(member int, pattern string) {
	c.waitForFiles(member, pattern)
	for _, path := range c.listFiles(member, pattern) {
		require.NoError(c.t, os.RemoveAll(path))
	}
}

func TestRunningReplicaRecoversFromDeletedFiles(t *testing.T) {
	c := startGovernedCluster(t, 0)
	requireContains(t, c.submitPayment(3, "first", 3, 0), "settled")
	repeated := c.submitPayment(3, "first", 3, 0)

	for _, pattern := range []string{"data/store/head", "data/store/snapshots/*.manifest", "data/gateway/index/runs/*", "data/gateway/index/manifest"} {
		c.removeFiles(3, pattern)
		c.waitForFiles(3, pattern)
	}
	require.Equal(t, c.submitPayment(3, "first", 3, 0), repeated)
	require.NoError(t, c.CheckProcesses())

	c.removeFiles(3, "data/store/log/*.log")
	require.WaitUntil(t, testTimeout, "replica 3 exits", func() bool { return c.CheckProcesses() != nil })
	output, err := os.ReadFile(c.GetLogPath(3))
	require.NoError(t, err)
	requireContains(t, string(output), "a file in use has been deleted")

	c.Kill(3)
	require.NoError(t, c.Start(3))
	c.waitForVoters(0, 1, 2, 3)
	require.Equal(t, c.submitPayment(3, "first", 3, 0), repeated)
	requireContains(t, c.submitPayment(3, "second", 3, 0), "settled")
}
