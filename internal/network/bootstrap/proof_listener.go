package bootstrap

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"sync"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

// proofListener takes epoch proofs from the replicas that dial a waiting one, which may know none of their current
// addresses. It presents a random key. A dialer that expects another key sends its proofs, and nothing else.
type proofListener struct {
	mutex sync.Mutex
	// epochs is verified, and its latest epoch never decreases.
	epochs *protocol.Epochs
}

func (l *proofListener) getEpochs() *protocol.Epochs {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.epochs
}

func (l *proofListener) adoptEpochs(epochs *protocol.Epochs) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if epochs.Latest().Epoch > l.epochs.Latest().Epoch {
		l.epochs = epochs
	}
}

// startListening serves the peer address of the replica directory at path. The address is free once stop has returned.
func (l *proofListener) startListening(ctx context.Context, path string, logger *slog.Logger) (stop func(), err error) {
	addresses, err := config.LoadListenAddresses(path)
	if err != nil {
		return nil, err
	}
	_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
	endpoint, err := handshake.NewEndpoint(handshake.Config{
		Service: handshake.PeerService, PrivateKey: key, Logger: logger, GetEpochs: l.getEpochs, AdoptEpochs: l.adoptEpochs,
	})
	if err != nil {
		return nil, err
	}
	socket, err := new(net.ListenConfig).Listen(ctx, "tcp", addresses.Peer)
	if err != nil {
		return nil, err
	}
	acceptor := link.Acceptor{
		GetHandshakeLimit: func() int { return listener.GetLimits(l.getEpochs()).PeerHandshakes },
		HandshakeTimeout:  pageTimeout,
		Authenticate: func(ctx context.Context, tcp *net.TCPConn) func() {
			// With no known key, Accept closes tcp and logs any refusal.
			_, _, _ = endpoint.Accept(ctx, tcp, func(signing.PublicKey) bool { return false })
			return nil
		},
	}
	ctx, cancel := context.WithCancel(ctx)
	var accepting sync.WaitGroup
	accepting.Go(func() { acceptor.Run(ctx, socket.(*net.TCPListener)) })
	return func() {
		cancel()
		accepting.Wait()
	}, nil
}
