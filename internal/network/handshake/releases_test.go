package handshake

import (
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"
	"testing"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

// releasedSoftware holds what "viewsync version" of each release prints.
var releasedSoftware = map[string]Software{
	"v0.1.0": {MinWireVersion: 1, MaxWireVersion: 1, MaxProtocolVersion: protocol.Version1},
	"v0.2.0": {MinWireVersion: 2, MaxWireVersion: 2, MaxProtocolVersion: protocol.Version2},
	"v0.3.0": {MinWireVersion: 2, MaxWireVersion: 3, MaxProtocolVersion: protocol.Version3},
	"v0.4.0": {MinWireVersion: 2, MaxWireVersion: 3, MaxProtocolVersion: protocol.Version4},
}

type handshakeResult struct {
	wireVersion                int
	dialerError, acceptorError error
}

// runHandshake connects a dialer that runs software to an Endpoint.
func runHandshake(t *testing.T, software Software) (result handshakeResult) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	epochs := protocol.NewEpochs(fixture.NewCommittee(4))
	endpoint, err := NewEndpoint(Config{
		Service: ClientService, PrivateKey: key, Logger: slog.New(slog.DiscardHandler), GetEpochs: func() *protocol.Epochs { return epochs },
	})
	require.NoError(t, err)
	names := listProtocolNames(ClientService, epochs.Latest().ClusterID, int(software.MinWireVersion), int(software.MaxWireVersion))
	tlsConfig, err := link.NewTLSConfig(key, names)
	require.NoError(t, err)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	defer dialed.Close()
	accepted, err := listener.AcceptTCP()
	require.NoError(t, err)
	defer accepted.Close()

	var acceptor sync.WaitGroup
	acceptor.Go(func() {
		connection, _, err := endpoint.Accept(t.Context(), accepted, func(signing.PublicKey) bool { return true })
		result.acceptorError = err
		if err == nil {
			result.wireVersion = GetWireVersion(connection)
			connection.Send(protocol.Encode(endpoint.NewHello()))
		}
	})
	connection, err := link.NewClient(t.Context(), dialed, tlsConfig, maxHelloSize)
	if err == nil {
		_, err = ExchangeHellos(t.Context(), connection, &Hello{Software: software})
	}
	acceptor.Wait()
	result.dialerError = err
	return result
}

func TestSupportedReleasesNegotiateTheirNewestWireVersion(t *testing.T) {
	require.Equal(t, runHandshake(t, releasedSoftware["v0.4.0"]), handshakeResult{wireVersion: 3})
	require.Equal(t, runHandshake(t, GetOwnSoftware()), handshakeResult{wireVersion: protocol.WireVersion})
}

func TestOlderReleasesAreRefusedByName(t *testing.T) {
	for release, expectedDialerError := range map[string]string{
		"v0.1.0": "remote error",
		"v0.2.0": "remote error",
		"v0.3.0": "this program is viewsync v0.3.0, expected v0.4.0 or later",
	} {
		result := runHandshake(t, releasedSoftware[release])
		require.ErrorContains(t, result.acceptorError, "is viewsync "+release+", expected v0.4.0 or later")
		require.ErrorContains(t, result.dialerError, expectedDialerError)
	}
}
