package server

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/server/frontend/frontendtest"
	"mirova.example/viewsync/internal/storage"
	"mirova.example/viewsync/internal/testing/require"
	"mirova.example/viewsync/internal/tools/localcluster"
)

const epochTestTimeout = 30 * time.Second

// startLoneServer runs replica 0 without its peers, and also returns addresses that are free.
func startLoneServer(t *testing.T) (*server, config.Addresses) {
	t.Helper()
	ports, err := localcluster.ReservePorts(5)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	options := config.NewInitOptions(4)
	options.BasePort = ports.BasePort
	s := newTestServer(t, options)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		if err := s.serve(t.Context(), storage.NewDirectory(s.directory.GetStorePath())); err != nil {
			t.Error(err)
		}
	})
	waitForListener(t, s.directory.Self.ClientAddress)
	return s, config.NewAddresses(config.LoopbackHost, ports.BasePort+16)
}

func waitForListener(t *testing.T, address string) {
	t.Helper()
	require.WaitUntil(t, epochTestTimeout, "the replica listens on "+address, func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
}

func TestReplicaBindsAnAnnouncedAddressOnceItIsFree(t *testing.T) {
	t.Parallel()
	s, announced := startLoneServer(t)
	occupied, err := net.Listen("tcp", announced.ClientAddress)
	require.NoError(t, err)
	s.HandleEpochs(newNextEpochs(s, func(next *protocol.Configuration) {
		next.Members[0].PeerAddress, next.Members[0].ClientAddress = announced.PeerAddress, announced.ClientAddress
	}))
	waitForListener(t, announced.PeerAddress)
	waitForAdminText(t, s.directory, "/v1/status", "address_unbound")
	require.NoError(t, occupied.Close())
	waitForListener(t, announced.ClientAddress)
	waitForListener(t, s.directory.Self.ClientAddress)
	waitForAdminText(t, s.directory, "/metrics", `problem="address_unbound",severity="warning"} 0`)
}

func TestReplicaBindsNoAddressThatWasAnnouncedForAnotherKey(t *testing.T) {
	t.Parallel()
	s, announced := startLoneServer(t)
	keys, err := s.directory.PrepareNextKeys()
	require.NoError(t, err)
	path := filepath.Join(s.directory.Path, config.ReplicaKeyFileName+config.NextKeySuffix)
	require.NoError(t, os.Rename(path, path+".absent"))
	s.HandleEpochs(newNextEpochs(s, func(next *protocol.Configuration) {
		next.Members[0].ReplicaKey = protocoltest.GetPublicKey(keys[0])
		next.Members[0].PeerAddress, next.Members[0].ClientAddress = announced.PeerAddress, announced.ClientAddress
	}))
	time.Sleep(3 * addressCheckInterval)
	successor, err := net.Listen("tcp", announced.PeerAddress)
	require.NoError(t, err)
	require.NoError(t, successor.Close())
	require.NoError(t, os.Rename(path+".absent", path))
	waitForListener(t, announced.PeerAddress)
}

func TestReplicaUsesAKeyThatBecomesReadableAfterTheEpochBegan(t *testing.T) {
	t.Parallel()
	s, _ := startLoneServer(t)
	keys, err := s.directory.PrepareNextKeys()
	require.NoError(t, err)
	path := filepath.Join(s.directory.Path, config.ReplicaKeyFileName+config.NextKeySuffix)
	require.NoError(t, os.Chmod(path, 0o644))
	s.HandleEpochs(newNextEpochs(s, func(next *protocol.Configuration) { next.Members[0].ReplicaKey = protocoltest.GetPublicKey(keys[0]) }))
	hasSigner := func() bool { return !strings.Contains(s.getStatus().Reason, "key has been replaced") }
	require.Equal(t, hasSigner(), false)
	require.NoError(t, os.Chmod(path, 0o600))
	require.WaitUntil(t, epochTestTimeout, "the replica has its key", hasSigner)
	require.Equal(t, s.keys.current.Load().standard.Equal(keys[0]), true)
}

func TestWaitForAdmissionServesTheAdminAddressAndOutlastsUnansweredRequests(t *testing.T) {
	t.Parallel()
	options := config.NewInitOptions(4)
	options.AccountCount = 100
	cluster, logger := frontendtest.Start(t, options, frontendtest.Hooks{}), slog.New(slog.DiscardHandler)
	var oldKeys []ed25519.PrivateKey
	for id := range 4 {
		oldKeys = append(oldKeys, cluster.ReadReplicaKey(id))
		cluster.StopReplica(id)
	}
	directory, err := config.LoadDirectory(config.GetReplicaPath(cluster.Directory, 0))
	require.NoError(t, err)
	newKeys, err := directory.PrepareNextKeys()
	require.NoError(t, err)
	keyPath := filepath.Join(directory.Path, config.ReplicaKeyFileName)
	require.NoError(t, os.Rename(keyPath+config.NextKeySuffix, keyPath))
	startWaiting := func(ctx context.Context) <-chan error {
		result := make(chan error, 1)
		go func() {
			_, err := WaitForAdmission(ctx, directory.Path, "", logger)
			result <- err
		}()
		waitForAdminText(t, directory, "/livez", "ok")
		waitForAdminText(t, directory, "/readyz", "no replica answered")
		return result
	}

	ctx, cancel := context.WithCancel(t.Context())
	result := startWaiting(ctx)
	cancel()
	require.ErrorIs(t, <-result, ErrStoppedWhileWaiting)

	ctx, cancel = context.WithTimeout(t.Context(), 2*epochTestTimeout)
	defer cancel()
	result = startWaiting(ctx)
	cluster.StartReplica(1)
	cluster.GetFrontend(1).EnterEpoch(protocoltest.AppendEpoch(cluster.Config.GetEpochs(), oldKeys, func(next *protocol.Configuration) {
		next.Members[0].ReplicaKey = protocoltest.GetPublicKey(newKeys[0])
	}))
	require.NoError(t, <-result)
}
