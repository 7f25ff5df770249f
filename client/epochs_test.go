package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net"
	"slices"
	"sync"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestClientsAndFrontendsFollowReplacedKeys(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{})
	var keys []ed25519.PrivateKey
	var clients []*client.Client
	for id := range 4 {
		keys = append(keys, cluster.ReadReplicaKey(id))
		c, err := client.New(cluster.Config, cluster.ReadClientKey(id))
		require.NoError(t, err)
		t.Cleanup(c.Close)
		clients = append(clients, c)
		require.WaitUntil(t, testTimeout, "the client connects", func() bool { return c.IsConnected(0) && c.IsConnected(3) })
	}
	epochs := protocoltest.AppendEpoch(clients[0].GetEpochs(), keys, func(next *protocol.Configuration) {
		next.Members[3].ReplicaKey = protocoltest.GetPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
		next.ClientKeys[cluster.Config.Replicas[1].GetClientKeyID()].IsRetired = true
	})
	for id := range 3 {
		cluster.GetFrontend(id).EnterEpoch(epochs)
	}
	_, err := clients[0].Submit(t.Context(), newTransfer(t, 1))
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "the client has the proof", func() bool { return clients[0].GetEpochs().Latest().Epoch == 1 })
	require.Equal(t, clients[0].IsConnected(3), false)
	require.WaitUntil(t, testTimeout, "the retired key is refused", func() bool {
		return !clients[1].IsConnected(0) && cluster.GetFrontend(0).Counters.RejectedConnections.Load() > 0
	})
}

func TestLazyClientConnectsOnlyToWhatItUses(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{
		HandleQuery: func(_ context.Context, _ protocol.KeyID, payload []byte) ([]byte, error) { return payload, nil },
	})
	c, err := client.New(cluster.Config, cluster.ReadClientKey(0), client.WithLazyConnections())
	require.NoError(t, err)
	defer c.Close()
	_, err = c.Query(t.Context(), 2, []byte{1})
	require.NoError(t, err)
	require.Equal(t, c.IsConnected(0) || c.IsConnected(1) || c.IsConnected(3), false)
	c.ExpireIdleConnections()
	require.Equal(t, c.IsConnected(2), false)
	_, err = c.Query(t.Context(), 2, []byte{1})
	require.NoError(t, err)
	_, err = c.Submit(t.Context(), newTransfer(t, 1))
	require.NoError(t, err)
}

func TestClientAdoptsItsNewKeyAfterASuspension(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{})
	var replicaKeys, newKeys []ed25519.PrivateKey
	for id := range 4 {
		replicaKeys = append(replicaKeys, cluster.ReadReplicaKey(id))
	}
	for seed := range byte(2) {
		newKeys = append(newKeys, ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize)))
	}
	c, err := client.New(cluster.Config, cluster.ReadClientKey(1), client.WithKeySource(func(publicKey [ed25519.PublicKeySize]byte) ed25519.PrivateKey {
		return newKeys[slices.IndexFunc(newKeys, func(key ed25519.PrivateKey) bool { return protocoltest.GetPublicKey(key) == publicKey })]
	}))
	require.NoError(t, err)
	defer c.Close()
	epochs := protocoltest.AppendEpoch(c.GetEpochs(), replicaKeys, func(next *protocol.Configuration) {
		for _, id := range next.ListClientKeys(1) {
			next.ClientKeys[id].IsRetired = true
		}
	})
	epochs = protocoltest.AppendEpoch(epochs, replicaKeys, func(next *protocol.Configuration) {
		for _, key := range newKeys {
			next.ClientKeys = append(next.ClientKeys, protocol.ClientKey{Member: 1, PublicKey: protocoltest.GetPublicKey(key)})
		}
	})
	for id := range 4 {
		cluster.GetFrontend(id).EnterEpoch(epochs)
	}
	require.WaitUntil(t, testTimeout, "the client connects with its new key", func() bool { return c.GetPrivateKey().Equal(newKeys[0]) && c.IsConnected(0) })
	require.NoError(t, c.CheckKey())
}

func appendTestEpoch(cluster *frontendtest.Cluster, change func(*protocol.Configuration)) {
	var keys []ed25519.PrivateKey
	for id := range cluster.Config.Replicas {
		keys = append(keys, cluster.ReadReplicaKey(id))
	}
	epochs := protocoltest.AppendEpoch(cluster.Config.GetEpochs(), keys, change)
	for id := range keys {
		cluster.GetFrontend(id).EnterEpoch(epochs)
	}
}

func TestConnectedClientDialsAnAnnouncedAddress(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{})
	c, err := client.New(cluster.Config, cluster.ReadClientKey(0))
	require.NoError(t, err)
	defer c.Close()
	require.WaitUntil(t, testTimeout, "the client connects", func() bool { return c.IsConnected(3) })
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	appendTestEpoch(cluster, func(next *protocol.Configuration) { next.Members[3].ClientAddress = listener.Addr().String() })
	_, err = c.Submit(t.Context(), newTransfer(t, 1))
	require.NoError(t, err)
	require.WaitUntil(t, testTimeout, "the client has the proof", func() bool { return c.GetEpochs().Latest().Epoch == 1 })
	cluster.StopReplica(3)
	require.WaitUntil(t, testTimeout, "the old connection ends", func() bool { return !c.IsConnected(3) })

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { cluster.GetFrontend(3).Run(t.Context(), listener) })
	require.WaitUntil(t, testTimeout, "the client connects to the new address", func() bool { return c.IsConnected(3) })
}

func TestSubmitFailsOnceTheClientLearnsThatItsKeyIsRetired(t *testing.T) {
	cluster := frontendtest.Start(t, config.NewInitOptions(4), frontendtest.Hooks{})
	appendTestEpoch(cluster, func(next *protocol.Configuration) {
		next.ClientKeys[cluster.Config.Replicas[1].GetClientKeyID()].IsRetired = true
	})
	c, err := client.New(cluster.Config, cluster.ReadClientKey(1), client.WithLazyConnections())
	require.NoError(t, err)
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err = c.Submit(ctx, newTransfer(t, 1))
	require.ErrorIs(t, err, client.ErrKeyRetired)
	require.ErrorIs(t, err, client.ErrRefused)
}
