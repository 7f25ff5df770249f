package frontend_test

import (
	"testing"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/clientapi"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestOutdatedClientsAreDisconnectedAndRefusedByName(t *testing.T) {
	const member = 1
	cluster, replica := startCluster(t, frontendtest.Hooks{})
	key := cluster.ReadClientKey(member)
	released := handshake.Software{MinWireVersion: 2, MaxWireVersion: 3, MaxProtocolVersion: protocol.Version4}
	sendPing := func(c *rawClient) error {
		c.sendMessage(&clientapi.Ping{})
		_, err := c.ReadFrame(clientapi.MaxReplicaFrameSize)
		return err
	}
	outdated, err := dialWithSoftware(t, cluster, key, released)
	require.NoError(t, err)
	require.NoError(t, sendPing(outdated))
	current := dialAsMember(t, cluster, member)

	replica.RefuseOutdatedClients()
	require.ErrorContains(t, sendPing(outdated), "")
	require.NoError(t, sendPing(current))
	require.NoError(t, sendPing(dialAsMember(t, cluster, member)))
	_, err = dialWithSoftware(t, cluster, key, released)
	require.ErrorContains(t, err, "this program is viewsync v0.4.0, expected v0.5.0 or later")
	require.Equal(t, replica.GetOutdatedClient(member).Cause.Release, "v0.4.0")
	require.Equal(t, replica.GetOutdatedClient(member+1), nil)
}
