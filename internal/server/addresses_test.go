package server

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

// unassignedHost is in TEST-NET-1, which RFC 5737 reserves for documentation.
const unassignedHost = "192.0.2.123"

func TestAddressThatAnOpenSocketServesCountsAsBound(t *testing.T) {
	t.Parallel()
	ports, err := localcluster.ReservePorts(1)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	for index, test := range []struct {
		boundHost, announcedHost string
		expected                 error
	}{
		{"127.0.0.1", "localhost", nil},
		{"", "127.0.0.2", nil},
		{"127.0.0.1", "", syscall.EADDRINUSE},
		{"", unassignedHost, syscall.EADDRNOTAVAIL},
	} {
		port := strconv.Itoa(ports.BasePort + index)
		bound, err := openServiceListener(t.Context(), "peer", net.JoinHostPort(test.boundHost, port))
		require.NoError(t, err)
		err = bound.bindAddress(t.Context(), net.JoinHostPort(test.announcedHost, port))
		require.NoError(t, bound.Close())
		require.ErrorIs(t, err, test.expected)
	}
}

func TestReplicaWithoutItsKnownAddressFetchesItsAnnouncement(t *testing.T) {
	t.Parallel()
	options := config.NewInitOptions(4)
	options.AccountCount = 100
	cluster := frontendtest.Start(t, options, frontendtest.Hooks{})
	cluster.StopReplica(0)
	path, knownAddress, announcedAddress := config.GetReplicaPath(cluster.Directory, 0), cluster.Config.Replicas[0].PeerAddress, "127.0.0.2:7100"
	// An address in the cluster file would also be dialed.
	require.NoError(t, os.WriteFile(filepath.Join(path, config.SettingsFileName), []byte("[listen]\npeer = '"+unassignedHost+":7100'"), 0o600))
	loadPeerAddress := func() string {
		directory, err := WaitForAdmission(t.Context(), path, "", slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		return directory.Self.PeerAddress
	}
	require.Equal(t, loadPeerAddress(), knownAddress)

	var keys []ed25519.PrivateKey
	for id := range 4 {
		keys = append(keys, cluster.ReadReplicaKey(id))
	}
	cluster.GetFrontend(1).EnterEpoch(protocoltest.AppendEpoch(cluster.Config.GetEpochs(), keys, func(next *protocol.Configuration) {
		next.Members[0].PeerAddress, next.Members[0].ClientAddress = announcedAddress, "127.0.0.2:7101"
	}))
	require.Equal(t, loadPeerAddress(), announcedAddress)
}
