package server

import (
	"log/slog"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/config/setup"
	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/payments/ledgerconfig"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
)

func TestStatusDoesNotRegressAfterAFailure(t *testing.T) {
	path, options := t.TempDir(), config.NewInitOptions(4)
	options.AccountCount = 100
	_, err := setup.Initialize(path, options)
	require.NoError(t, err)
	directory, err := config.LoadDirectory(config.GetReplicaPath(path, 0))
	require.NoError(t, err)
	ledger, err := ledgerconfig.NewLedger(directory)
	require.NoError(t, err)
	s, err := newServer(directory, Options{Application: ledger, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer s.Health.Close()
	defer func() { require.NoError(t, s.close()) }()
	s.loop.runEvent(func() { err = s.startNode(storage.NewDirectory(directory.GetStorePath())) })
	require.NoError(t, err)

	before := s.getStatus()
	s.loop.runEvent(func() { s.loop.Fail(node.ErrUnsupportedVersion) })
	after := s.getStatus()
	require.Equal(t, after.BlockHash, before.BlockHash)
	require.Equal(t, after.ProtocolVersion, before.ProtocolVersion)
	require.Equal(t, after.Reason, errStopped.Error())
}
