package config_test

import (
	"crypto/ed25519"
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/support/durablefile"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/testing/syscallfault"
)

// createClusterBeforeJoin leaves replica 0 of the cluster directory root as CreateMember does.
func createClusterBeforeJoin(t *testing.T, root string) *config.Cluster {
	t.Helper()
	cluster, err := config.Initialize(root, config.NewInitOptions(4), func(*config.Directory) error { return nil })
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(config.GetReplicaPath(root, 0), config.ClusterFileName)))
	return cluster
}

// formatTestStore writes an empty file for the store. Like the real formatter, it fails the second time.
func formatTestStore(directory *config.Directory) error {
	if err := os.Mkdir(directory.GetDataPath(), 0o700); err != nil {
		return err
	}
	return errors.Join(durablefile.Replace(directory.GetStorePath(), 0o600, func(io.Writer) error { return nil }), durablefile.Sync(directory.Path))
}

func joinFirstReplica(root string) error {
	cluster, err := config.LoadCluster(filepath.Join(root, config.ClusterFileName))
	if err == nil {
		_, err = config.JoinCluster(config.GetReplicaPath(root, 0), cluster, nil, formatTestStore)
	}
	return err
}

func TestNoFailedCallOfAJoinBlocksItsRepeat(t *testing.T) {
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(root string) { createClusterBeforeJoin(t, root) },
		Run:     joinFirstReplica,
		Check: func(root string, hasSucceeded bool) {
			path := config.GetReplicaPath(root, 0)
			if _, err := config.LoadDirectory(path); err != nil && !hasSucceeded {
				require.NoError(t, joinFirstReplica(root))
			}
			require.ErrorContains(t, joinFirstReplica(root), "already initialized")
			directory, err := config.LoadDirectory(path)
			require.NoError(t, err)
			_, err = os.Stat(directory.GetStorePath())
			require.NoError(t, err)
		},
	})
}

func TestJoinRefusesAnEntryWithAnAlteredKey(t *testing.T) {
	root := t.TempDir()
	cluster := createClusterBeforeJoin(t, root)
	entry := &cluster.Replicas[0]
	for _, key := range []*config.Hex32{&entry.ReplicaKey, &entry.ClientKey, &entry.GatewayKey} {
		original := *key
		*key = config.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		_, err := config.JoinCluster(config.GetReplicaPath(root, 0), cluster, nil, formatTestStore)
		require.Equal(t, errors.Is(err, config.ErrUnknownKeys), false)
		require.ErrorContains(t, err, key.String())
		*key = original
	}
	require.NoError(t, joinFirstReplica(root))
}

func TestNoFailedCallOfAnEpochSaveLosesAnEpochOrLeavesAFileForEver(t *testing.T) {
	// Replica 0 knows one epoch, and copies the two of replica 1.
	copyEpochs := func(root string) error {
		cluster, err := config.LoadClusterIn(config.GetReplicaPath(root, 1))
		if err != nil {
			return err
		}
		return config.SaveEpochs(config.GetReplicaPath(root, 0), cluster.GetEpochs())
	}
	syscallfault.SweepCalls(t, syscallfault.Case{
		Prepare: func(root string) {
			cluster, err := config.Initialize(root, config.NewInitOptions(4), func(*config.Directory) error { return nil })
			require.NoError(t, err)
			var keys []ed25519.PrivateKey
			for id := range 4 {
				key, err := config.ReadPrivateKey(filepath.Join(config.GetReplicaPath(root, id), config.ReplicaKeyFileName))
				require.NoError(t, err)
				keys = append(keys, key)
			}
			epochs := cluster.GetEpochs()
			for id := range 2 {
				epochs = protocoltest.AppendEpoch(epochs, keys, func(next *protocol.Configuration) { next.BaseTimeout *= 2 })
				require.NoError(t, config.SaveEpochs(config.GetReplicaPath(root, id), epochs))
			}
		},
		Run: copyEpochs,
		Check: func(root string, hasSucceeded bool) {
			path := config.GetReplicaPath(root, 0)
			cluster, err := config.LoadClusterIn(path)
			require.NoError(t, err)
			if epoch := cluster.GetEpochs().Latest().Epoch; epoch != 2 && (hasSucceeded || epoch != 1) {
				t.Fatalf("epoch is %d after a save with hasSucceeded %t", epoch, hasSucceeded)
			}
			temporaryPaths, _ := filepath.Glob(filepath.Join(path, config.EpochsFileName+".*"))
			for _, temporaryPath := range temporaryPaths {
				require.NoError(t, os.Chtimes(temporaryPath, time.Time{}, time.Now().Add(-2*time.Hour)))
			}
			require.NoError(t, copyEpochs(root))
			temporaryPaths, _ = filepath.Glob(filepath.Join(path, config.EpochsFileName+".*"))
			require.Equal(t, len(temporaryPaths), 0)
		},
	})
}
