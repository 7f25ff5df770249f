package server

import (
	"fmt"
	"time"

	"mirova.example/viewsync/internal/protocol"
)

// outdatedClientDuration is how long one refusal keeps the problem client_outdated. A gateway redials within a second.
const outdatedClientDuration = 10 * time.Second

// clientRestriction is implemented by an application whose results the clients of release v0.4.0 would misread.
type clientRestriction interface {
	// RefusesOutdatedClients reports whether that is so under the protocol version. It then is under each later one too.
	RefusesOutdatedClients(version int) bool
}

// restrictClients runs before the first block of an epoch with version is stored, so no outdated client reads one.
func (s *server) restrictClients(version protocol.Version) {
	restriction, isRestricted := s.Application.(clientRestriction)
	if isRestricted && restriction.RefusesOutdatedClients(int(version)) {
		s.frontend.RefuseOutdatedClients()
	}
}

// checkOwnClients reports only the clients of this replica's member, since no other operator can upgrade them.
func (s *server) checkOwnClients() error {
	client := s.frontend.GetOutdatedClient(s.identity.Self)
	if client == nil || time.Since(client.RefusalTime) > outdatedClientDuration {
		return nil
	}
	return fmt.Errorf("this member's gateway or command at %s is refused, because it cannot read protocol version %d: %w",
		client.Address, s.epochs.Load().Latest().Version, client.Cause)
}
