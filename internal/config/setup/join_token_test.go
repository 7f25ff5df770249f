package setup

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/groupcommit"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOnlyTheFirstJoinOfTheOriginalDirectoryIsVerified(t *testing.T) {
	root := t.TempDir()
	members := make([]config.Member, 4)
	for id := range members {
		path := config.GetReplicaPath(root, id)
		require.NoError(t, CreateMember(path, fmt.Sprint("member-", id), config.NewAddresses(config.LoopbackHost, config.DefaultBasePort+id*config.PortsPerReplica)))
		var err error
		members[id], err = config.LoadDescriptor(filepath.Join(path, config.DescriptorFileName))
		require.NoError(t, err)
	}
	cluster, err := config.AssembleCluster(members, config.NewClusterOptions())
	require.NoError(t, err)
	requireJoin := func(path string, expectsUnverified bool) {
		t.Helper()
		directory, err := JoinCluster(path, cluster, nil)
		require.NoError(t, err)
		_, recovery, err := storage.OpenReadOnly(storage.NewDirectory(directory.GetStorePath()), storage.Identity{ClusterID: protocol.Hash(cluster.Fingerprint)})
		require.NoError(t, err)
		_, isUnverified := recovery.Registers[groupcommit.RegisterUnverifiedGenesis]
		require.Equal(t, isUnverified, expectsUnverified)
	}

	original, backup, renamed := config.GetReplicaPath(root, 0), filepath.Join(root, "backup"), filepath.Join(root, "renamed")
	copyFiles(t, backup, original)
	require.NoError(t, os.Rename(original, renamed))
	requireJoin(renamed, false)

	// The restore overwrites the files of the joined directory and keeps their inodes.
	require.NoError(t, os.RemoveAll(filepath.Join(renamed, config.DataDirectoryName)))
	require.NoError(t, os.Remove(filepath.Join(renamed, config.ClusterFileName)))
	copyFiles(t, renamed, backup)
	requireJoin(renamed, true)

	copyFiles(t, original, backup)
	requireJoin(original, true)

	require.NoError(t, os.Remove(filepath.Join(backup, joinTokenFileName)))
	requireJoin(backup, true)
}

func copyFiles(t *testing.T, targetDirectory, sourceDirectory string) {
	require.NoError(t, os.MkdirAll(targetDirectory, 0o700))
	entries, err := os.ReadDir(sourceDirectory)
	require.NoError(t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, entry.Name()))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(targetDirectory, entry.Name()), content, 0o600))
	}
}
