package link

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"
)

// Connection carries frames over TLS. One goroutine may read while any number send. An idle
// Connection owns no goroutine and no send buffer.
type Connection struct {
	tcp    *net.TCPConn
	socket *socket
	tls    *tls.Conn
	reader frameReader
	sender sender
	// bbrError is why the socket kept the default congestion control, or nil.
	bbrError error
}

// NewClient runs the client side of the handshake until ctx ends. It closes tcp on failure.
// queueLimit bounds the bytes that wait to be sent.
func NewClient(ctx context.Context, tcp *net.TCPConn, config *tls.Config, queueLimit int) (*Connection, error) {
	return newConnection(ctx, tcp, tls.Client, config, queueLimit)
}

// NewServer is the server side of NewClient.
func NewServer(ctx context.Context, tcp *net.TCPConn, config *tls.Config, queueLimit int) (*Connection, error) {
	return newConnection(ctx, tcp, tls.Server, config, queueLimit)
}

func newConnection(ctx context.Context, tcp *net.TCPConn, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, queueLimit int) (*Connection, error) {
	socket, err := newSocket(tcp)
	if err != nil {
		_ = tcp.Close()
		return nil, err
	}
	c := &Connection{tcp: tcp, socket: socket, tls: wrap(socket, config), bbrError: selectBBR(tcp)}
	if err := c.tls.HandshakeContext(ctx); err != nil {
		_ = tcp.Close()
		return nil, err
	}
	socket.isBuffered = true
	c.reader = frameReader{source: c.tls, meter: &socket.reception}
	c.sender.queueLimit = queueLimit
	return c, nil
}

// RemoteKey returns the key that the remote end proved to hold.
func (c *Connection) RemoteKey() ed25519.PublicKey {
	return getRemoteKey(c.tls.ConnectionState())
}

// ReadFrame blocks for the next payload, which the caller owns. After an error, including
// ErrFrameTooLarge for a payload above sizeLimit, the caller must close the connection.
func (c *Connection) ReadFrame(sizeLimit int) ([]byte, error) {
	return c.reader.readFrame(sizeLimit)
}

// ReceivedSize returns the bytes read so far. It advances during a long frame too.
func (c *Connection) ReceivedSize() uint64 {
	return c.socket.receivedSize.Load()
}

// GetTCPState returns the state of the underlying socket.
func (c *Connection) GetTCPState() TCPState { return GetTCPState(c.tcp) }

// GetBBRError returns why the connection does not send with BBR, or nil if it does.
func (c *Connection) GetBBRError() error { return c.bbrError }

// RestartBBR makes BBR double its rate in each round trip again, until that gains nothing. It reports whether the
// connection sends with BBR and had left that phase.
func (c *Connection) RestartBBR() bool { return c.bbrError == nil && restartBBR(c.tcp) }

// GrowReceiveBuffer lets the remote end send size bytes beyond a lost packet.
func (c *Connection) GrowReceiveBuffer(size int) { growReceiveBuffer(c.tcp, size) }

// RemoteAddress returns the IP address and port of the remote end.
func (c *Connection) RemoteAddress() string { return c.tcp.RemoteAddr().String() }

// Close discards queued frames and fails ReadFrame. The kernel still delivers what it has accepted.
func (c *Connection) Close() {
	c.sender.close()
	_ = c.tcp.Close()
}

// Abort is Close that also discards what the kernel holds, so that stale data is not retransmitted.
func (c *Connection) Abort() {
	c.sender.close()
	Abort(c.tcp)
}
