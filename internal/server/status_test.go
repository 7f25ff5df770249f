package server

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"slices"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/server/admin"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

// newTestServer returns replica 0 of a new cluster, before its start.
func newTestServer(t *testing.T, options config.InitOptions) *server {
	t.Helper()
	path := t.TempDir()
	options.AccountCount = 100
	_, err := setup.Initialize(path, options)
	require.NoError(t, err)
	directory, err := config.LoadDirectory(config.GetReplicaPath(path, 0))
	require.NoError(t, err)
	ledger, err := ledgerconfig.NewLedger(directory)
	require.NoError(t, err)
	s, err := newServer(directory, Options{Application: ledger, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(s.Health.Close)
	t.Cleanup(func() { require.NoError(t, s.close()) })
	return s
}

func newNextEpochs(s *server, change func(*protocol.Configuration)) *protocol.Epochs {
	key := s.keys.current.Load().standard // Only a node verifies the signatures.
	return protocoltest.AppendEpoch(s.epochs.Load(), slices.Repeat([]ed25519.PrivateKey{key}, 4), change)
}

func TestMonitorFollowsTheVotedStatusInterval(t *testing.T) {
	options := config.NewInitOptions(4)
	options.Protocol.StatusInterval.Duration = 12 * time.Second // The first sample would take 30 s.
	s := newTestServer(t, options)
	s.enterEpoch(newNextEpochs(s, func(next *protocol.Configuration) { next.StatusInterval = 10 * time.Millisecond }))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	s.monitor.Run(ctx, func(*admin.Status) { cancel() })
	require.ErrorIs(t, ctx.Err(), context.Canceled)
}

func TestStatusDoesNotRegressAfterAFailure(t *testing.T) {
	s := newTestServer(t, config.NewInitOptions(4))
	var err error
	s.loop.runEvent(func() { err = s.startNode(storage.NewDirectory(s.directory.GetStorePath())) })
	require.NoError(t, err)

	before := s.getStatus()
	s.loop.runEvent(func() { s.loop.Fail(node.ErrUnsupportedVersion) })
	after := s.getStatus()
	require.Equal(t, after.BlockHash, before.BlockHash)
	require.Equal(t, after.ProtocolVersion, before.ProtocolVersion)
	require.Equal(t, after.Reason, errStopped.Error())
}
