package main

import (
	"net"
	"path/filepath"
	"strconv"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

func TestLocalNamesTheParticipantWhoseGatewayCannotListen(t *testing.T) {
	t.Parallel()
	directory := filepath.Join(t.TempDir(), "cluster")
	requireSuccess(t, "init", "--dir", directory, "--participants", "2", "--base-port", strconv.Itoa(reserveBasePort(t, 5)))
	cluster, err := config.LoadClusterIn(directory)
	require.NoError(t, err)
	occupied, err := net.Listen("tcp", cluster.Participants[1].GatewayAddress)
	require.NoError(t, err)
	defer occupied.Close()
	requireFailure(t, "participant 5: ", "local", "--dir", directory)
}
