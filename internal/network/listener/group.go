package listener

import (
	"net"
	"sync"
)

// TCPSource is a *net.TCPListener or a *Group.
type TCPSource interface {
	AcceptTCP() (*net.TCPConn, error)
	Close() error
}

// Group accepts the connections of several sockets, and can gain sockets while it is in use.
type Group struct {
	accepted chan *net.TCPConn
	closed   chan struct{}

	mutex    sync.Mutex
	isClosed bool
	sockets  []*net.TCPListener
}

// NewGroup returns a group without a socket.
func NewGroup() *Group {
	return &Group{accepted: make(chan *net.TCPConn), closed: make(chan struct{})}
}

// AddSocket takes ownership of socket.
func (g *Group) AddSocket(socket *net.TCPListener) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		_ = socket.Close()
		return
	}
	g.sockets = append(g.sockets, socket)
	go g.forwardConnections(socket)
}

func (g *Group) forwardConnections(socket *net.TCPListener) {
	for {
		connection, err := RetryAccept(socket.AcceptTCP)
		if err != nil {
			return
		}
		select {
		case g.accepted <- connection:
		case <-g.closed:
			_ = connection.Close()
		}
	}
}

// AcceptTCP implements TCPSource.
func (g *Group) AcceptTCP() (*net.TCPConn, error) {
	select {
	case connection := <-g.accepted:
		return connection, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

// Close closes every socket.
func (g *Group) Close() error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosed {
		return net.ErrClosed
	}
	g.isClosed = true
	for _, socket := range g.sockets {
		_ = socket.Close() // It fails only for a closed socket.
	}
	close(g.closed)
	return nil
}
