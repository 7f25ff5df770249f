package node_test

import (
	"log/slog"
	"testing"

	"mirova.example/viewsync/internal/core/node"
	"mirova.example/viewsync/internal/testing/chaintest"
	"mirova.example/viewsync/internal/testing/require"
)

func TestEpochProofsOfAnotherClusterAreRefused(t *testing.T) {
	own, foreign := chaintest.New(t, 1, 7), chaintest.New(t, 2, 4)
	foreign.RotateKeys()
	replica := own.StartReplica(t, nil)
	replica.Log.SaveEpochProofs(foreign.Epochs.ListProofs(0))
	require.NoError(t, replica.Log.Close())
	_, err := node.Open(node.Config{Committee: own.Genesis, FileSystem: replica.Disk, Logger: slog.New(slog.DiscardHandler)})
	require.ErrorContains(t, err, "belongs to another cluster")
}
