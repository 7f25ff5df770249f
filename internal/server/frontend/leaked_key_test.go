package frontend_test

import (
	"crypto/ed25519"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// countRefusalsBesideLeakedKey fills the connections of member 1 with the key that readKey returns, and then connects with its client key.
func countRefusalsBesideLeakedKey(t *testing.T, readKey func(*config.Directory) (ed25519.PrivateKey, error)) int64 {
	const connectionLimit = 4
	cluster, f := startCluster(t, frontendtest.Hooks{})
	f.SetConnectionLimit(connectionLimit)
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 1))
	require.NoError(t, err)
	leaked, err := readKey(directory)
	require.NoError(t, err)
	for range connectionLimit {
		dialWithKey(t, cluster, leaked).synchronize()
	}
	dialAsMember(t, cluster, 1)
	require.WaitUntil(t, testTimeout, "the connection is rejected or added", func() bool {
		return f.Counters.RejectedConnections.Load() > 0 || f.CountKeyConnections(directory.Self.GetClientKeyID()) == 1
	})
	refusalCount := f.Counters.RejectedConnections.Load()

	dialWithKey(t, cluster, leaked)
	require.WaitUntil(t, testTimeout, "the leaked key gets no further connection", func() bool {
		return f.Counters.RejectedConnections.Load() == refusalCount+1 && f.Counters.Connections.Load() == connectionLimit
	})
	return refusalCount
}

func TestLeakedGatewayKeyLeavesAConnectionToTheClientKey(t *testing.T) {
	require.Equal(t, countRefusalsBesideLeakedKey(t, (*config.Directory).ReadGatewayKey), 0)
}

func TestLeakedClientKeyLeavesAConnectionToItsOwner(t *testing.T) {
	refusalCount := countRefusalsBesideLeakedKey(t, (*config.Directory).ReadClientKey)
	knownbug.ExpectFailure(t, "X3108", func(t testing.TB) { require.Equal(t, refusalCount, 0) })
}
