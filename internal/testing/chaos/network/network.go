// Package network cuts, degrades and heals the links between replica processes on one machine.
//
// Each replica dials each peer at an address that belongs to that ordered pair, so a fault can be
// applied to one link without any cooperation from the replicas. Client and admin connections do
// not use these addresses and are never cut.
package network

import (
	"context"
	"net/netip"
)

// Link is the direction from one replica to another.
type Link struct{ From, To int }

// Cuts is the set of links that deliver nothing.
type Cuts map[Link]bool

// Network carries the peer connections of a cluster.
type Network interface {
	// GetAddress returns the address at which link.From dials link.To. If both are the same
	// replica, it returns the address on which that replica listens.
	GetAddress(link Link) netip.AddrPort
	// SetCuts replaces the set of cut links in one atomic update.
	SetCuts(ctx context.Context, cuts Cuts) error
	Close() error
}
