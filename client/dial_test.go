package client_test

import (
	"net"
	"testing"

	"mirova.example/viewsync/client"
	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestSilentReplicaKeepsNoClientOfTheProcessFromTheOthers(t *testing.T) {
	const replicaCount, clientCount = 31, 20 // There are more clients than concurrent dials to one replica.
	cluster := frontendtest.Start(t, config.NewInitOptions(replicaCount), frontendtest.Hooks{})
	cluster.StopReplica(0)
	silent, err := net.Listen("tcp", cluster.Config.Replicas[0].ClientAddress)
	require.NoError(t, err)
	for member := range clientCount {
		c, err := client.New(cluster.Config, cluster.ReadClientKey(member))
		require.NoError(t, err)
		defer c.Close()
	}
	waitForClients := func(id int) {
		require.WaitUntil(t, testTimeout, "every client connects", func() bool { return cluster.GetFrontend(id).Counters.Connections.Load() == clientCount })
	}
	for id := 1; id < replicaCount; id++ {
		waitForClients(id)
	}
	require.NoError(t, silent.Close())
	cluster.StartReplica(0)
	waitForClients(0)
}
