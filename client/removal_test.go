package client

import (
	"crypto/ed25519"
	"io"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/testing/require"
)

func TestParticipantCountsAsRemovedOnlyAfterClaimsOfAWeakQuorum(t *testing.T) {
	cluster, err := setup.Initialize(t.TempDir(), config.NewInitOptions(4))
	require.NoError(t, err)
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	// A lazy client without a call dials no replica.
	c, err := newClient(cluster, newCredentials(protocol.FirstParticipantKey, key), cluster.GetEpochs(), []Option{WithLazyConnections()})
	require.NoError(t, err)
	defer c.Close()
	replicas := c.listReplicas()
	for range 2 {
		replicas[0].recordRemovalClaim(handshake.ErrParticipantRemoved)
	}
	replicas[1].recordRemovalClaim(handshake.ErrUnknownKey)
	replicas[2].recordRemovalClaim(io.EOF)
	require.Equal(t, c.IsMemberRemoved(), false)
	require.NoError(t, c.CheckKey())

	replicas[3].recordRemovalClaim(handshake.ErrParticipantRemoved)
	require.Equal(t, c.IsMemberRemoved(), true)
	require.ErrorIs(t, c.CheckKey(), ErrKeyRetired)
}
