package handshake

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math"
	"net"
	"sync"
	"testing"
	"time"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/protocoltest"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/testing/fixture"
	"mirova.example/viewsync/internal/testing/require"
)

func TestFalseClaimsOfALaterEpochKeepNoProofFromAnUnknownKey(t *testing.T) {
	var keys []ed25519.PrivateKey
	for member := range byte(4) {
		keys = append(keys, ed25519.NewKeyFromSeed(new([ed25519.SeedSize]byte{member})[:]))
	}
	joinerEpochs := protocol.NewEpochs(fixture.NewCommittee(len(keys)))
	replicaEpochs := protocoltest.AppendEpoch(joinerEpochs, keys, func(*protocol.Configuration) {})
	newEndpoint := func(epochs **protocol.Epochs) *Endpoint {
		endpoint, err := NewEndpoint(Config{
			Service: PeerService, PrivateKey: keys[0], Logger: slog.New(slog.DiscardHandler),
			GetEpochs: func() *protocol.Epochs { return *epochs }, AdoptEpochs: func(extended *protocol.Epochs) { *epochs = extended },
		})
		require.NoError(t, err)
		return endpoint
	}
	replica, joiner := newEndpoint(&replicaEpochs), newEndpoint(&joinerEpochs)
	replica.receiveBudget.SetLimit(1) // A few claims then have the effect of a continuous flood.

	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	var handshakes sync.WaitGroup
	defer handshakes.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	dialReplica := func() *net.TCPConn {
		dialed, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		require.NoError(t, err)
		accepted, err := listener.AcceptTCP()
		require.NoError(t, err)
		handshakes.Go(func() { _, _, _ = replica.Accept(ctx, accepted, func(signing.PublicKey) bool { return false }) })
		return dialed
	}
	for range proofBytesPerSecond / MaxProofFrameSize {
		connection, err := link.NewClient(ctx, dialReplica(), joiner.tlsConfig.Load(), MaxProofFrameSize)
		require.NoError(t, err)
		_, err = ExchangeHellos(ctx, connection, &Hello{IsProofExchange: true, Epoch: math.MaxUint32, Software: GetOwnSoftware()})
		require.NoError(t, err)
		connection.Abort()
		handshakes.Wait()
	}
	require.NoError(t, joiner.FetchProofs(ctx, dialReplica()))
	require.Equal(t, joinerEpochs.Latest().Epoch, 1)
}
