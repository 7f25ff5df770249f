package frontend

import (
	"errors"
	"time"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/protocol"
)

// OutdatedClient is a client that was refused because of its release.
type OutdatedClient struct {
	Address     string
	Cause       *handshake.OutdatedError
	RefusalTime time.Time
}

// RefuseOutdatedClients closes the connections of clients that fail handshake.FindOutdatedRelease, and refuses such
// clients from now on. No frame reaches one after the call. Calls must not overlap with EnterEpoch.
func (f *Frontend) RefuseOutdatedClients() {
	// addConnection reads the flag under the member's mutex, so each connection is either refused there or closed here.
	f.refusesOutdatedClients.Store(true)
	for _, m := range f.listMembers() {
		m.closeConnections(func(c *connection) bool { return c.outdated != nil })
	}
}

// GetOutdatedClient returns the client of member that was last refused because of its release, or nil.
func (f *Frontend) GetOutdatedClient(member protocol.MemberID) *OutdatedClient {
	members := f.listMembers()
	if int(member) >= len(members) {
		return nil
	}
	return members[member].outdatedClient.Load()
}

// refuseConnection closes a connection for which addConnection returned cause.
func (f *Frontend) refuseConnection(c *connection, cause error) {
	f.Counters.RejectedConnections.Add(1)
	outdated, isOutdated := errors.AsType[*handshake.OutdatedError](cause)
	if !isOutdated {
		c.link.Abort()
		return
	}
	c.member.outdatedClient.Store(&OutdatedClient{Address: c.link.RemoteAddress(), Cause: outdated, RefusalTime: time.Now()})
	handshake.SendRefusal(c.link, outdated)
	c.link.Close()
}
