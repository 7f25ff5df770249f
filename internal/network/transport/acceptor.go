package transport

import (
	"context"
	"fmt"
	"net"

	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func (t *Transport) runAcceptor(ctx context.Context, listener *net.TCPListener) {
	acceptor := link.Acceptor{
		HandshakeLimit:   handshakesPerPeer * t.Committee.MemberCount(),
		HandshakeTimeout: handshakeTimeout,
		Authenticate: func(handshakeContext context.Context, tcp *net.TCPConn) func() {
			c, connection := t.authenticate(handshakeContext, tcp)
			if c == nil {
				return nil
			}
			return func() {
				if s := c.peer.installSession(c, connection); s != nil {
					c.serveSession(ctx, s)
				}
			}
		},
	}
	acceptor.Run(ctx, listener)
}

// authenticate runs the handshake and reads the class. It returns nil after closing tcp on failure.
func (t *Transport) authenticate(ctx context.Context, tcp *net.TCPConn) (*channel, *link.Connection) {
	connection, err := link.NewServer(ctx, tcp, t.serverConfig, 0)
	if err != nil {
		if ctx.Err() == nil && !isDisconnect(err) && t.unknownWarnings.allow() {
			// The error quotes the remote end's ALPN names, so its length is bounded here.
			t.Logger.Warn(mismatchMessage, "address", tcp.RemoteAddr().String(), "fingerprint", t.Committee.ClusterID, "cause", fmt.Sprintf("%.200s", err))
		}
		return nil, nil
	}
	p := t.peerByKey[signing.PublicKey(connection.RemoteKey())]
	stopAbort := context.AfterFunc(ctx, connection.Abort)
	hello, err := connection.ReadFrame(1)
	if !stopAbort() || err != nil || len(hello) != 1 || protocol.Class(hello[0]) >= protocol.ClassCount || p.isDialed {
		connection.Abort()
		return nil, nil
	}
	c := p.channels[hello[0]]
	connection.SetQueueLimit(c.limit.queueSize)
	return c, connection
}
