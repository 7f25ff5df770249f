package config_test

import (
	"os"
	"path/filepath"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestRestoredKeysAndDescriptorGetNoSecondGenesisLog(t *testing.T) {
	root := t.TempDir()
	cluster, path := createClusterBeforeJoin(t, root), config.GetReplicaPath(root, 0)
	require.NoError(t, joinFirstReplica(root))
	directory, err := config.LoadDirectory(path)
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(directory.GetDataPath()))
	require.NoError(t, os.Remove(filepath.Join(path, config.ClusterFileName)))

	require.ErrorContains(t, joinFirstReplica(root), "already initialized")
	_, err = os.Stat(directory.GetDataPath())
	require.ErrorIs(t, err, os.ErrNotExist)

	var members []config.Member
	for _, replica := range cluster.Replicas {
		members = append(members, replica.Member)
	}
	options := config.NewClusterOptions()
	options.Name = "successor"
	successor, err := config.AssembleCluster(members, options)
	require.NoError(t, err)
	_, err = config.JoinCluster(path, successor, nil, formatTestStore)
	require.NoError(t, err)
}
