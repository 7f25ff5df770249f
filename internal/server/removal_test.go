package server

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestReplicaThatLearnsOfItsRemovalWhileStartingStops(t *testing.T) {
	s := newTestServer(t, config.NewInitOptions(5))
	keys := slices.Repeat([]ed25519.PrivateKey{s.keys.current.Load().standard}, 5) // Only a node verifies the signatures.
	s.enterEpoch(protocoltest.AppendEpoch(s.epochs.Load(), keys, func(next *protocol.Configuration) {
		for _, key := range next.ListClientKeys(0) {
			next.ClientKeys[key].IsRetired = true
		}
		next.Members[0].Role = protocol.RoleRetired
	}))
	require.Equal(t, len(s.failures), 1)
	require.ErrorIs(t, <-s.failures, config.ErrMemberRemoved)
}
