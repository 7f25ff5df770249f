package server

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/support/health"
	"mirova.example/viewsync/internal/support/wait"
)

const addressCheckInterval = 500 * time.Millisecond

// serviceListener is the peer port or the client port, on every address that it has had in this process.
type serviceListener struct {
	*listener.Group
	name    string
	isBound map[string]bool
}

func openServiceListener(ctx context.Context, name, address string) (*serviceListener, error) {
	l := &serviceListener{listener.NewGroup(), name, map[string]bool{}}
	return l, l.bindAddress(ctx, address)
}

func (l *serviceListener) bindAddress(ctx context.Context, address string) error {
	if l.isBound[address] {
		return nil
	}
	socket, err := openListener(ctx, l.name, address)
	if err == nil {
		l.isBound[address] = true
		l.AddSocket(socket)
	}
	return err
}

// followAnnouncedAddresses also binds what a start in the newest epoch would bind, until ctx ends. A replica that was
// restored from an old backup learns of its own announcement only from its peers.
func (s *server) followAnnouncedAddresses(ctx context.Context, peer, client *serviceListener) {
	unbound := s.Health.Register("address_unbound", health.Warning, 0)
	for followed := s.directory.Self; wait.Sleep(ctx, addressCheckInterval) == nil; {
		announced := s.getMemberEntry(s.identity.Self)
		if announced.PeerAddress == followed.PeerAddress && announced.ClientAddress == followed.ClientAddress {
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
