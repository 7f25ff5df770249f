package transport

import (
	"context"
	"net"

	"mirova.example/viewsync/internal/network/handshake"
	"mirova.example/viewsync/internal/network/link"
	"mirova.example/viewsync/internal/network/listener"
	"mirova.example/viewsync/internal/protocol"
	"mirova.example/viewsync/internal/protocol/signing"
)

func (t *Transport) runAcceptor(ctx context.Context, source listener.TCPSource) {
	acceptor := link.Acceptor{
		GetHandshakeLimit: t.getHandshakeLimit,
		HandshakeTimeout:  handshakeTimeout,
		Authenticate: func(handshakeContext context.Context, tcp *net.TCPConn) func() {
			if c, s := t.acceptSession(handshakeContext, tcp); s != nil {
				return func() { c.serveSession(ctx, s) }
			}
			return nil
		},
	}
	acceptor.Run(ctx, source)
}

// acceptSession runs the handshake and installs the session. Otherwise it closes tcp and returns nil.
func (t *Transport) acceptSession(ctx context.Context, tcp *net.TCPConn) (*channel, *session) {
	var p *peer
	connection, remote, _ := t.endpoint.Accept(ctx, tcp, func(key signing.PublicKey) bool {
		p = t.findPeer(key)
		return p != nil
	})
	if connection == nil {
		return nil, nil
	}
	if remote.Class >= handshake.FirstStripeClass {
		p.channels[protocol.ClassBulk].acceptStripe(stripeArrival{int(remote.Class - handshake.FirstStripeClass), connection})
		return nil, nil
	}
	if p.isDialed {
		connection.Abort()
		return nil, nil
	}
	own := t.endpoint.NewHello()
	own.IsKeyKnown, own.IsKeyShared = true, p.recordHello(remote, connection)
	// The Hello precedes every message, and leaves only once the session can send the answers to requests.
	connection.Enqueue(protocol.Encode(own))
	defer connection.Flush()
	c := p.channels[remote.Class]
	return c, p.installSession(c, connection)
}

func (t *Transport) getHandshakeLimit() int {
	return listener.GetLimits(t.epochs.Load()).PeerHandshakes
}
