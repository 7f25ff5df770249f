package participants

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"mirova.example/viewsync/internal/config"
	"mirova.example/viewsync/internal/testing/require"
)

// proxy stands between some participants and the client ports of all replicas.
type proxy struct {
	// isCut discards all data, and closes new connections. receivedSize counts the bytes from the replicas.
	isCut        atomic.Bool
	receivedSize atomic.Int64
	connections  sync.Map
}

// isBehindProxy selects 30% of the participants.
func isBehindProxy(participantIndex int) bool { return participantIndex%10 < 3 }

// startProxy also returns the address that replaces the client address of each replica.
func startProxy(t *testing.T, cluster *config.Cluster) (_ *proxy, addresses []string) {
	p := &proxy{}
	for _, replica := range cluster.Replicas {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go p.acceptConnections(listener, replica.ClientAddress)
		addresses = append(addresses, listener.Addr().String())
	}
	return p, addresses
}

func (p *proxy) acceptConnections(listener net.Listener, target string) {
	for {
		accepted, err := listener.Accept()
		if err != nil {
			return
		}
		go p.forwardConnection(accepted, target)
	}
}

func (p *proxy) forwardConnection(accepted net.Conn, target string) {
	defer accepted.Close()
	if p.isCut.Load() {
		return
	}
	dialed, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	defer dialed.Close()
	p.connections.Store(accepted, nil)
	defer p.connections.Delete(accepted)
	go func() {
		_, _ = io.Copy(&cutWriter{p, accepted, &p.receivedSize}, dialed) // Any error ends the connection.
		_ = accepted.Close()
	}()
	_, _ = io.Copy(&cutWriter{p, dialed, new(atomic.Int64)}, accepted)
}

type cutWriter struct {
	*proxy
	output net.Conn
	size   *atomic.Int64
}

func (w *cutWriter) Write(data []byte) (int, error) {
	if w.isCut.Load() {
		return len(data), nil
	}
	w.size.Add(int64(len(data)))
	return w.output.Write(data)
}

// endCut closes the connections that have lost data.
func (p *proxy) endCut() {
	for connection := range p.connections.Range {
		_ = connection.(net.Conn).Close()
	}
	p.isCut.Store(false)
}
