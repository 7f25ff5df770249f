package frontend_test

import (
	"context"
	"crypto/ed25519"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/server/frontend"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/knownbug"
	"mirova.example/viewsync/internal/testing/require"
)

// countRefusalsBesideLeakedKey fills the connections of member 1 with the key that readKey returns, and then connects with that of readOwnerKey.
func countRefusalsBesideLeakedKey(t *testing.T, readKey, readOwnerKey func(*config.Directory) (ed25519.PrivateKey, error)) int64 {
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
	ownerKey, err := readOwnerKey(directory)
	require.NoError(t, err)
	dialWithKey(t, cluster, ownerKey)
	require.WaitUntil(t, testTimeout, "the connection is rejected or added", func() bool {
		return f.Counters.RejectedConnections.Load() > 0 || min(f.CountKeyConnections(directory.Self.GetClientKeyID()), f.CountKeyConnections(directory.Self.GetGatewayKeyID())) == 1
	})
	refusalCount := f.Counters.RejectedConnections.Load()

	dialWithKey(t, cluster, leaked)
	require.WaitUntil(t, testTimeout, "the leaked key gets no further connection", func() bool {
		return f.Counters.RejectedConnections.Load() == refusalCount+1 && f.Counters.Connections.Load() == connectionLimit
	})
	return refusalCount
}

func TestLeakedGatewayKeyLeavesAConnectionToTheClientKey(t *testing.T) {
	require.Equal(t, countRefusalsBesideLeakedKey(t, (*config.Directory).ReadGatewayKey, (*config.Directory).ReadClientKey), 0)
}

func TestLeakedClientKeyLeavesAConnectionToTheGatewayKey(t *testing.T) {
	require.Equal(t, countRefusalsBesideLeakedKey(t, (*config.Directory).ReadClientKey, (*config.Directory).ReadGatewayKey), 0)
}

// No replica can tell two holders of one key apart.
func TestLeakOfBothKeysLeavesAConnectionToTheirOwner(t *testing.T) {
	refusalCount := countRefusalsBesideLeakedKey(t, (*config.Directory).ReadClientKey, (*config.Directory).ReadClientKey)
	knownbug.ExpectFailure(t, "X3108", func(t testing.TB) { require.Equal(t, refusalCount, 0) })
}

func TestLeakedKeyLeavesQueriesSubscriptionsAndAdmissionToTheOtherKey(t *testing.T) {
	options := config.NewInitOptions(4)
	options.Protocol.BaseTimeout.Duration = time.Minute // No stream becomes idle, even on a slow machine.
	cluster := frontendtest.Start(t, options, frontendtest.Hooks{
		Admit: func(int, []*protocol.Request) (int, error) { return 0, frontend.ErrOverloaded },
		HandleQuery: func(ctx context.Context, _ protocol.KeyID, payload []byte) ([]byte, error) {
			if string(payload) == "slow" {
				<-ctx.Done()
			}
			return payload, nil
		},
	})
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 1))
	require.NoError(t, err)
	gatewayKey, err := directory.ReadGatewayKey()
	require.NoError(t, err)
	leaked := dialWithKey(t, cluster, gatewayKey)
	leaked.key = directory.Self.GetGatewayKeyID()
	const queryLimit, subscriptionLimit = 256, 4096
	for index := range subscriptionLimit {
		leaked.sendMessage(&clientapi.Subscribe{Stream: uint32(index), Session: uint64(index + 1)})
	}
	for index := range queryLimit + 1 {
		leaked.sendMessage(&clientapi.Query{ID: uint64(index), Payload: []byte("slow")})
	}
	for number := range uint64(100) {
		leaked.sendMessage(leaked.newSubmit(0, number+1, 64<<10))
	}
	// The leaked key has got one error of a query and one refusal.
	require.Equal(t, len(leaked.synchronize()), 2)

	owner := dialAsMember(t, cluster, 1)
	owner.sendMessage(&clientapi.Subscribe{Session: 1})
	owner.sendMessage(owner.newSubmit(0, 1, 1))
	require.Equal(t, len(owner.synchronize()), 0)
	owner.sendMessage(&clientapi.Query{Payload: []byte("quick")})
	require.Equal(t, string(owner.readMessage().(*clientapi.Response).Data), "quick")
}
