package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/bootstrap"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const addressCheckInterval = 500 * time.Millisecond

// serviceListener is the peer port or the client port, on every address that it has had in this process.
type serviceListener struct {
	*listener.Group
	name  string
	bound []*net.TCPAddr
}

func openServiceListener(ctx context.Context, name, address string) (*serviceListener, error) {
	l := &serviceListener{Group: listener.NewGroup(), name: name}
	return l, l.bindAddress(ctx, address)
}

func (l *serviceListener) bindAddress(ctx context.Context, address string) error {
	socket, err := openListener(ctx, l.name, address)
	if err == nil {
		l.bound = append(l.bound, socket.Addr().(*net.TCPAddr))
		l.AddSocket(socket)
	} else if errors.Is(err, syscall.EADDRINUSE) && l.servesAddress(address) {
		return nil
	}
	return err
}

// servesAddress reports whether an open socket is bound to address, or to its port on all interfaces.
func (l *serviceListener) servesAddress(address string) bool {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	return err == nil && slices.ContainsFunc(l.bound, func(bound *net.TCPAddr) bool {
		return bound.Port == resolved.Port && (bound.IP.IsUnspecified() || bound.IP.Equal(resolved.IP))
	})
}

// hasListenAddresses reports whether this host has the IP addresses that directory gives for the peer and client ports.
func hasListenAddresses(ctx context.Context, directory *config.Directory) bool {
	for _, address := range []string{directory.Settings.Listen.Peer, directory.Settings.Listen.Client} {
		host, _, _ := net.SplitHostPort(address) // The settings have been validated.
		socket, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
		if err == nil {
			_ = socket.Close()
		} else if errors.Is(err, syscall.EADDRNOTAVAIL) {
			return false
		}
	}
	return true
}

// fetchAnnouncedAddresses loads directory again in the latest epoch that a replica knows. A backup from before the member
// moved to this host has only addresses that cannot be bound.
func fetchAnnouncedAddresses(ctx context.Context, directory *config.Directory) (*config.Directory, error) {
	epochs, err := bootstrap.FetchEpochs(ctx, directory.Cluster, "", func(*protocol.Epochs) bool { return false })
	if err != nil {
		addresses := directory.Settings.Listen
		return nil, fmt.Errorf("peer address %s or client address %s: %w, and %w", addresses.Peer, addresses.Client, syscall.EADDRNOTAVAIL, err)
	}
	return config.LoadDirectoryForCluster(directory.Path, directory.Cluster.WithEpochs(epochs))
}

// followAnnouncedAddresses also binds what a start in the newest epoch would bind, until ctx ends. A replica that was
// restored from an old backup learns of its own announcement only from its peers.
func (s *server) followAnnouncedAddresses(ctx context.Context, peer, client *serviceListener) {
	unbound := s.Health.Register("address_unbound", health.Warning, 0)
	for followed := s.directory.Self; wait.Sleep(ctx, addressCheckInterval) == nil; {
		announced := s.getMemberEntry(s.identity.Self)
		// The addresses of another key belong to a successor, which may run on this host.
		hasKey := s.keys.current.Load().PublicKey() == signing.PublicKey(announced.ReplicaKey)
		if !hasKey || announced.PeerAddress == followed.PeerAddress && announced.ClientAddress == followed.ClientAddress {
			unbound.Report(nil)
			continue
		}
		directory, err := config.LoadDirectoryForCluster(s.directory.Path, s.directory.Cluster.WithEpochs(s.epochs.Load()))
		if err == nil {
			addresses := directory.Settings.Listen
			err = errors.Join(peer.bindAddress(ctx, addresses.Peer), client.bindAddress(ctx, addresses.Client))
		}
		if err != nil {
			unbound.Report(fmt.Errorf("the replica does not listen on its announced addresses: %w", err))
			continue
		}
		followed = directory.Self
	}
}
