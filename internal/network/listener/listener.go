package listener

import (
	"context"
	"crypto/tls"
	"net"
)

// Limit returns a listener whose connections are in a Pool of getLimit() connections. It never stops accepting.
func Limit(inner net.Listener, getLimit func() int) net.Listener {
	return &limitedListener{Listener: inner, pool: NewPool(getLimit)}
}

type limitedListener struct {
	net.Listener
	pool *Pool
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		connection, err := RetryAccept(l.Listener.Accept)
		if err != nil {
			return nil, err
		}
		if entry := l.pool.Add(connection); entry != nil {
			return &pooledConnection{Conn: connection, entry: entry}, nil
		}
	}
}

type pooledConnection struct {
	net.Conn
	entry *Entry
}

func (c *pooledConnection) Close() error {
	defer c.entry.Remove()
	return c.Conn.Close()
}

// CloseWrite lets net/http deliver an error response to a caller that is still sending.
func (c *pooledConnection) CloseWrite() error { return c.getTCP().CloseWrite() }

// NetConn returns the connection of the inner listener.
func (c *pooledConnection) NetConn() net.Conn { return c.Conn }

func (c *pooledConnection) getTCP() *net.TCPConn {
	if wrapper, isWrapper := c.Conn.(interface{ GetTCP() *net.TCPConn }); isWrapper {
		return wrapper.GetTCP()
	}
	return c.Conn.(*net.TCPConn)
}

type connectionKey struct{}

// AddToContext is the ConnContext of an http.Server on a listener from Limit or NewQueueing, with or without TLS.
func AddToContext(ctx context.Context, connection net.Conn) context.Context {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		connection = secured.NetConn()
	}
	return context.WithValue(ctx, connectionKey{}, connection)
}

// Protect exempts the connection of a request's context from eviction until release, after which it
// counts as the newest. It does nothing for a context without a connection of a listener from Limit.
func Protect(ctx context.Context) (release func()) {
	connection, isPooled := ctx.Value(connectionKey{}).(*pooledConnection)
	if !isPooled {
		return func() {}
	}
	connection.entry.addProtection(1)
	return func() { connection.entry.addProtection(-1) }
}
