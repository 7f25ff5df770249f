package listener

import (
	"net"
	"testing"

	"mirova.example/viewsync/internal/testing/require"
)

type fakeConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }

func (c *fakeConnection) Close() error {
	c.isClosed = true
	return nil
}

func TestFloodEvictsOnlyItsOwnUnprotectedConnections(t *testing.T) {
	pool, other, protected := NewPool(func() int { return 5 }), &fakeConnection{host: 1}, &fakeConnection{host: 2}
	pool.Add(other)
	pool.Add(protected).addProtection(1)
	flood := make([]fakeConnection, 20)
	for index := range flood {
		flood[index].host = 2
		pool.Add(&flood[index])
	}
	require.Equal(t, other.isClosed || protected.isClosed, false)
	for index, connection := range flood {
		require.Equal(t, connection.isClosed, index < len(flood)-3)
	}
}

func TestPoolOfProtectedConnectionsRefusesUntilOneIsReleased(t *testing.T) {
	pool, first, second := NewPool(func() int { return 1 }), &fakeConnection{}, &fakeConnection{}
	release := Protect(AddToContext(t.Context(), &pooledConnection{entry: pool.Add(first)}))
	require.Equal(t, pool.Add(second) == nil && second.isClosed && !first.isClosed, true)
	release()
	require.Equal(t, pool.Add(&fakeConnection{}) != nil && first.isClosed, true)
}

func TestLimitsFitEveryAcceptedFileLimit(t *testing.T) {
	for memberCount, required := range map[int]int{4: 256, 31: 808, 301: 7288} {
		require.Equal(t, countRequiredFiles(memberCount), required)
		for fileLimit := required; fileLimit < 1<<20; fileLimit += fileLimit / 10 {
			l := divideResources(fileLimit, 1<<40, memberCount)
			total := l.AdminConnections + l.GatewayConnections + l.ForwardConnections + l.OutboxFiles + l.PeerHandshakes + l.PeerStripes + l.ClientHandshakes + l.ClientConnections
			if total+reservedFiles+filesPerMember*memberCount > fileLimit || l.ClientConnections < 3*memberCount || l.GatewayConnections < minGatewayConnections {
				t.Fatalf("limits for %d files and %d members are %+v", fileLimit, memberCount, l)
			}
		}
	}
}

func TestGatewayLimitFollowsFilesAndMemory(t *testing.T) {
	require.Equal(t, divideResources(65_536, 16<<30, 31).GatewayConnections > 30_000, true)
	require.Equal(t, divideResources(65_536, 1<<30, 31).GatewayConnections, 256<<20/connectionSize)
}
