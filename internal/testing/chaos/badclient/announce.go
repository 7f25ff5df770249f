package badclient

import (
	"context"
	"net"
	"time"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/core/governance"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/support/wait"
	"mirova.example/viewsync/internal/tools/membership"
)

// meanAnnouncementInterval makes ten members together announce an address every 150 ms.
const meanAnnouncementInterval = 1500 * time.Millisecond

// announceAddress alternates between two spellings of the member's peer address. Each needs an epoch and no vote, and leaves
// the replica reachable.
func (m *member) announceAddress(ctx context.Context) (err error) {
	if m.operator == nil {
		if m.operator, err = membership.Open(ctx, m.directoryPath); err != nil {
			return err
		}
	}
	if err := wait.Sleep(ctx, time.Duration(m.random.Int64N(int64(2*(meanAnnouncementInterval-roundInterval))))); err != nil {
		return err
	}
	_, port, err := net.SplitHostPort(m.directory.Self.PeerAddress)
	if err != nil {
		return err
	}
	host := []string{"localhost", config.LoopbackHost}[m.announcementCount%2]
	entry := protocol.Member{PeerAddress: net.JoinHostPort(host, port), ClientAddress: m.directory.Self.ClientAddress}
	m.announcementCount++
	_, err = m.operator.Propose(ctx, &governance.Change{Kind: governance.KindAnnounce, Member: m.operator.GetID(), Entry: entry}, membership.DefaultLifetime)
	return err
}
